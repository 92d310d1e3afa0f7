# L10. Updates of 250 ms were never shed, and nobody was served

**Showed** 42 callers made such updates on three nodes for 15 s. There was time for 180, but 6 were confirmed, 667 ended in doubt, and none was refused. Only 10 of
1,450 cheap calls were served.

**Cause** A call needs several turns, and each ran another slow one. The intake took those for pauses of the process, and does not see calls that run when the store answers.

**Fix** [`SlowCalls`](../overload.md#slow-calls) stands where code is run: at an owner, at a copy, and at each step of a task. A loop that has had a slow run also orders multi-instance updates beside itself.

**Test** The floods of `SlowCallsTest`: updates, keyed updates, queries, calls of copies and tasks. Each of 250 ms or more failed before its part of the fix. On real processes 155 slow updates were confirmed, 383 refused and 128 in doubt, and all 1,577 cheap calls were served within 399 ms.

**Cost** Slow calls get about two thirds of a loop. Once two actors or players have made a method slow, its quick calls queue with the slow ones, and may be refused with them; that includes tentative updates. Each run reads the clock twice more, which was not measured.

**Attacked** By reading, and with the runs of [E3](E3-slow-calls-stall-the-region.md). A copy keeps its calls in order while they wait. Nothing was found.

**Found by** The reviewers of `675720e5`.
