# E13. One player had a method banned for good through others' calls

**Fixed.** No ban widens any more, unless leaks have ended nodes: [a throttle has replaced that](../quarantine.md#a-throttle-in-place-of-wide-bans).

**Showed** A player gave 16 actors a state on which `earn` is stopped, and 16 honest players each sent one of them gold. An hour later, every player was still refused `earn` on every actor.

**Cause** `StopReportLog` blames the caller even if the state is at fault, and widened 16 such stops to the whole type. No ban ended by itself.

**Fix** A ban on many callers across a type only paces them: no such call starts within 100 ms of a stop on its loop. And bans lapse ten minutes after their last stop, but for those that guard a node against its end.
Stops for memory still closed the method at first. They now [count as any other](E32-a-ban-for-memory-sets-sound-letters-aside.md).

**Test** `AftermathTest#aPlayerWhoIsGivenGoldCannotHaveItsGiversBanned` and `#norCloseTheMethodToAllForAWhileIfTheGiftsFillTheHeap` failed before. `QuarantineTest` covers the lapse, and the pace of a bug that many players meet.

**Cost** A bug that all players meet goes on costing up to ten stops a second on each loop, and an offender has three more every ten minutes.
A method is closed to all, for ten minutes, only once its leaks have ended nodes for 16 players within ten minutes. That is [E24](E24-a-static-leak-names-nobody.md).

**Attacked** By reading. Nothing was found.

**Found by** The reviewers of `675720e5`.

**Since then** Five players could still close a method of one lobby to everybody, for ten minutes at a time. That ban now only paces too, and a player who goes on being stopped there is banned only there.
`QuarantineTest` has a case for each, and both fail without the change.

A player who waited for his ban to lapse had three more stops. One now brings it back, if it comes within ten minutes. `QuarantineTest#aPlayerCannotGoOnCausingStopsByWaitingForThat` was expected to fail, and passes.
