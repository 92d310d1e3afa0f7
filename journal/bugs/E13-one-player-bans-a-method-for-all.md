# E13. One player had a method banned for good through others' calls

**Showed** A player gave 16 actors a state on which `earn` is stopped, and 16 honest players each sent one of them gold. An hour later, every player was still refused `earn` on every actor.

**Cause** `OffenceLog` blames the caller even if the state is at fault, and widened 16 such stops to the whole type. No ban ended by itself.

**Fix** A ban on many callers across a type only paces them: no such call starts within 100 ms of a stop on its loop. And bans lapse ten minutes after their last stop, but for those that guard a node against its end.

**Test** `AftermathTest#aPlayerWhoIsGivenGoldCannotHaveItsGiversBanned` failed before. `QuarantineTest` covers the lapse. Its case of a bug that many players meet demanded the closing, and now demands the pace.
`AftermathTest#norCloseTheMethodToAllForAWhileIfTheGiftsFillTheHeap` shows what is left, and is expected to fail: a bystander is told that her call is quarantined.

**Cost** A bug that all players meet goes on costing up to ten stops a second on each loop, and an offender has three more every ten minutes.
Stops for memory on 16 actors still close the method to all, for ten minutes, since to run it may cost a node.

**Attacked** By reading, and nothing was found. The changed case gives up the bound of 16 stops with the closing that was the bug, and bounds their rate.
