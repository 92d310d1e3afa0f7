# O909b. An event's number that a program had saved was not checked after a restore

**Fixed.**

**Found by** A reading of the fix of O909.

**Showed** A program is given events 1 to 3, saves the 3, and stops. The log goes back to event 1, and three new ones follow. A follower that starts from the saved 3 was given only the last of them, and no error.
After a promotion a version named two states in the same way, so that an `ifVersion` held for a state that its caller had never seen.

**Cause** Numbers were used again.

**Tried** To end a follower that has no stamp to check ends every program that resumes from a saved number. To end one whose number is beyond the log misses the case above.

**Fix** [No number is used twice](../number-floors.md). The leap then hid a loss from watches, so an actor keeps [the versions that it leapt over](../number-floors.md#watches).

**Test** `SavedEventNumberTest`, `PromotedVersionsTest`, `SafeguardsTest`, and line R117 of the promises.
