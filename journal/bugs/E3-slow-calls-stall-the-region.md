# E3. One client stalled a region with calls that keep the run limit

**Showed** Three bursts of 55 calls of 300 ms failed 923 of 2,276 calls of other actors, and 1,033 took over 2 s. Nothing was stopped, and nobody was banned.

**Cause** The calls that share a commit ran back to back, and nothing kept one caller from filling a loop with such runs.

**Fix** A run of an actor's calls refuses the rest after 100 ms. And `SlowCalls` [spaces slow runs out](../overload.md#slow-calls): after one, its actor and its player wait while others are served.
A pause of the process looks like a slow run, so such calls wait, and are refused only after 600 ms.

**Test** `SlowCallsTest#burstsAtOneActorDoNotHoldUpTheSameMethodOfOthers` fails without the fix. On real processes, all 1,089 other calls were confirmed, within 323 ms.

**Cost** After a run of over 40 ms its actor waits half as long, up to 200 ms. So an actor whose runs are all that slow serves up to a third fewer calls. A pause of over 100 ms in the middle of a run has its remaining calls refused.

**Attacked** By reading, for a waiting call that is run twice, out of order or after a move: none was found. 1,500 fresh seeds passed. The audit's `bad-code` saw no wrong answer; on overloaded cores 19 of its 39,672 calls took over 2 s, and those looked at came during a collection of 1.3 s.

**Found by** The reviewers of `675720e5`.
