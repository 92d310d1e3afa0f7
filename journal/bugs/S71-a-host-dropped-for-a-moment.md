# S71. A host that was dropped for a moment vouches for a store that has gone back

**Shows** One host of three is silent for about a second, and is dropped. An actor moves east without it. Then the other two die, one of them restarts, the store goes back, the east is cut off,
and the first host returns, all before it has been silent for 1.5 s. It confirms an update of the old actor, which lives twice.

**Cause** The host doubts its word only after 1.5 s, but is dropped after 0.84 s, and the assignment that dropped it goes back with the store. It then sees the other two leave one at a time, which is no restart.

**Tried** A handover waited until 1.7 s after any local witness had been dropped. The case then passed. But when one host lost power, a move that was confirmed without the wait was refused,
and so was a call of that actor in its own region. As tried, it would also do that after each SIGTERM, where calls are promised not to fail. It was taken out.

**Left to try** The same wait, but not for a host that has drained or whose node has started again. It needs the audit's `handovers` and `join-leave`, where hosts die all the time.

**Test** `UnheardWitnessTest.norOneThatWasDroppedForUnderASecond` is expected to fail.
