# E1101. A jar of the last release was admitted, and loaded no actor

**Fixed.** No release had it.

**Found by** A trial of the fixes of deploys, from outside.

**Showed** `tern check` and the nodes admitted a game that `77c1a9ed` had compiled. Every stored actor with a `final` collection then refused its calls.

**Cause** The fix of [O908](O908-a-migration-parted-an-object-that-was-held-twice.md) changed a method that generated code calls only as it reads a state. The check for old generated code knew only that of the release before.

**Fix** Generated codecs give their compiler's revision, and `tern check` and the nodes refuse any other than their own. To keep the old method was rejected, since such a jar would also keep the bugs that were mended in the compiler. Actors must be compiled again for the upgrade, as the manual says.

**Test** `BuildCheckTest.whatTheLastReleaseGeneratedIsNotFitButMayBeCheckedAgainst`.
