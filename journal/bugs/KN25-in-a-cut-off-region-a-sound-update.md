# KN25. In a cut-off region a sound update is refused with "a run of this actor's code was just stopped"

**Partly fixed.** One of two causes is mended. The records do not say which of them those runs met.

**Found by** The check of the promises: R5.a in `runaway`, in runs 11, 13 and 14.

**Showed** One sound update, in a backlog that also had spinning ones, was refused in a region that was cut off (promise 5).

**Cause** The node retries such a refusal, but only within a budget. After a run is stopped, its copy pauses for 2 ms so that the loop's other work gets a turn. Every call that came in that pause was refused, and those that had queued behind the stopped run came at once.

**Fix** A copy holds its calls, in order, through a pause of up to 20 ms (`HeldCalls`). A longer one follows only repeated stops of the actor's loading or saving, when no call could run, and still refuses.

**Left** While a method's stops come in a row on one loop, after five callers have had some there, its calls are refused in the same words for 100 ms after each stop (`StopThrottle`). A wide ban used to do so after any stop, for ten minutes. To hold those too was rejected: a copy serves its calls in order, so each rogue call in the queue would keep all the actor's other calls waiting for that long.
`./tern promises runaway` may show it, though its one run since the fix did not.

**Test** `ExceptionsAtCopiesTest#theCallsBehindOneThatIsStoppedAreServed`.

**Test of what is left** `QuarantineTest#norWhileManyPlayersAreStoppedInARow` is marked as expected to fail.
