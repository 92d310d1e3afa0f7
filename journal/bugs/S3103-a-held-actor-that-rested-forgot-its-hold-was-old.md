# S3103. A held actor that had rested refused late, and blamed the store

**Fixed.**

**Found by** A test of trades from outside, after the fix of X1001, which caused it.

**Showed** Trades with a region that was cut off held 600 large actors. Most calls were refused after 1.4 s with "the store or the actor's region did not answer", and not in 0.1 s with "locked by a trade".

**Cause** An actor that rests for lack of memory is woken from its header, which does not say when the hold began. So each waking made the hold new, and calls waited for its end.
It also went to rest while calls waited, which dropped them. They ran out of time even if the hold ended a moment later.

**Fix** `PutAwayActors` keeps each hold's ticket and start, and tells the actor when it wakes. An actor does not rest while a call or another trade waits for its hold.

**Cost** Some 50 bytes more for each held actor at rest. One that a call waits for stays in memory until that is answered, which can be only in the first 4 s of a hold.

**Test** `WaitingBudgetTest#aHeldActorThatHasRestedSaysAtOnceThatItIsLocked` and `#aCallThatWaitsForAHoldIsNotDroppedForLackOfMemory` failed before, and pass.
Their client does not retry. An earlier draft's did, and so heard the refusal too late with the fix as well.
