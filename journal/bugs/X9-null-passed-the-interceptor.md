# X9. A null name passed the sample's interceptor, and spoiled a guild

**Fixed.**

**Showed.** A player's Java client enlisted null. The guild could never share out its gold again.

**Cause.** `OwnNameOnly` compared the name only if it was a `String`. Java callers may pass null for any reference.

**Fix.** It stops any `player` that is not the caller's subject, in the sample and in `docs/security.md`. And for every game,
a player's call is invalid if an interceptor reads its arguments and they hold a null that JSON could not. Services and actors pass null as ever.

**Test.** `RulesTest.aPlayerCannotActUnderNoName` failed without the fix. The script that showed it passes.

`AccessTest#anInterceptorIsNeverShownAPlayersNullWhereJsonCouldHaveNone` shows the second part.

**Cost.** Where a Java player rightly passes null past an interceptor, the type must say `@Nullable`.

**Found by** The reviewers of `675720e5`.
