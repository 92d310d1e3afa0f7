# X9. A null name passed the sample's interceptor, and spoiled a guild

**Showed.** A player's Java client enlisted null. The guild could never share out its gold again.

**Cause.** `OwnNameOnly` compared the name only if it was a `String`. Java callers may pass null for any reference.

**Fix.** It stops any `player` that is not the caller's subject, in the sample and in `docs/security.md`. Null stays a legal
argument from Java, as `docs/actors.md` says.

**Test.** `RulesTest.aPlayerCannotActUnderNoName` failed without the fix. The script that showed it passes.

**Cost.** None.

**Attacked.** By reading. An interceptor is given a null argument as null, so the sample's stops it. Tern itself still lets a
Java player pass null where JSON could not, so other games' interceptors must expect it.

**Found by** The reviewers of `675720e5`.
