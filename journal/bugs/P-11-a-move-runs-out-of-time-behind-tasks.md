# P-11. A task that asks for a move runs out of time if its actor is running other tasks

**Showed** In [the second run of the check of the promises](../../audit/promises/RESULTS.md#run-2-675720e5), one call of 10,782 failed in the rolling upgrade (R60):
a task with `move=here` was refused after 1.40 s. Two more such calls were `in_doubt` after 1.5 s, with no fault in force. Their actors' other tasks
were confirmed meanwhile. No answer was wrong or later than 2 s. A node was stopping during the first, and its part in that one was not traced.

**Cause** `MoveDelay` put a move off for up to 1 s while tasks that update a multi-instance actor are running, which is meant to leave the mover time.
But `Search` asks again only every 600 ms, so the handover starts after 1.2 s at best. A call over HTTP has 1.5 s for that, the handover and its own work.

**Fix** The delay is now 500 ms, so the second request starts the handover. Since [O2](O2-a-leave-strands-tasks.md) was mended, a task that a move overtakes is finished by its retry.

**Test** `TaskReplayTest#aTaskThatAsksForAMoveIsServedWhileItsActorRunsOtherTasks` got `in_doubt` before, with the same reason, and now passes. The check itself was not run again. With the actor idle, the same call is confirmed.

**Cost** A task that takes 0.6 to 1.2 s is now cut short by a move, and must be retried.

**Attacked** By reading. A task that the move cuts short can be retried.

**Seen again** [The check of the promises](../../audit/promises/RESULTS.md) on `20f2f3b0`, which has the fix, broke R60 in one call of 11,172: such a task was in doubt after 1.52 s while another region's node restarted. Its retry was confirmed.
The cause was not traced, and only `./tern promises upgrade` shows it, in some runs.
In [run 6 of the check of the promises](../../audit/promises/RESULTS.md#run-6-588ff4e5), one such task was refused and one was in doubt, of 14,178 calls.
