# E10502. A task that had slept dropped its trade

**Fixed.**

**Found by** a season of a game, played from outside on real processes.

**Showed** Forty sales of one seller slept, and settled together. About thirty ended as `Lost`, with no caller to hear it, and were not listed.

**Cause** A task whose only update is lost ends so, for its caller to submit anew. A sleep did not count as having done anything.

**Fix** A task that has been told the end of a sleep never ends as `Lost` (`OpenCalls.areWhollyLost`). See [the rule](../begun-tasks.md).

**Cost** None.

**Test** `BegunTasksTest`, where a cut meets a trade after a sleep.
