# G6. A client that never raised its floor grew its actor's header without end

**Showed.** After 231,000 calls, the median of other players' calls went from 14 to 262 ms.

**Cause.** A single-instance actor keeps every outcome from a client's floor up, and encodes them all at each save.

**Fix.** An actor refuses a new call while its client has 32,768 outcomes above that call's floor, unless it is the client's oldest. A player's call may be at most 511 above its floor, which `Visit` checks.

**Test.** `EndlessGrowthTest.aClientThatNeverRaisesItsFloorCannotGrowAHeaderWithoutEnd` and `AccessTest.aPlayersUpdatesMayRunOnlySoFarAheadOfItsFloor`. Both fail without the fix.
The first case, rerun: 32,965 of his 400,000 calls are confirmed, and the median of the others stays at 6 ms.

**Cost.** A client that has more updates of one actor open than that has the rest refused as overloaded. A player with 128 clients can still hold 65,536 outcomes, about 700 KB, in one header; we did not measure what that costs.

**Attacked.** A player got past the 511 through the tasks of a multi-instance actor: [X22](X22-tasks-carry-an-unraised-floor.md).
[L31](L31-a-tentative-update-stops-its-clients-tasks.md) came of this fix: while a client has a tentative update open on a multi-instance actor, its tasks there keep that low floor. A `service` whose tasks update one single-instance actor 32,768 times in one partition then had further such updates refused.

**Found by** The reviewers of `675720e5`.

**Test of what is left** `EndlessGrowthTest#norByUsingManyClients` is marked as expected to fail. One player's 128 clients, with 500 rejected calls each, grow a header to 1.9 MB. The case does not apply the limit on a player's rate, under which that takes 18 minutes. No document states its bound of 64 KiB.
