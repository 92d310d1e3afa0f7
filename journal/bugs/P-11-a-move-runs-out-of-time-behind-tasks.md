# P-11. A task that asks for a move runs out of time if its actor is running other tasks

Fixed in part. A task that a move cuts short can still be answered *in doubt*. It then ends by itself.

**Showed** In [the second run of the check of the promises](../promise-runs.md#run-2-675720e5), one call of 10,782 failed in the rolling upgrade (R60):
a task with `move=here` was refused after 1.40 s. Two more such calls were `in_doubt` after 1.5 s, with no fault in force. Their actors' other tasks
were confirmed meanwhile. No answer was wrong or later than 2 s. A node was stopping during the first, and its part in that one was not traced.

**Cause** `MoveDelay` put a move off for up to 1 s while tasks that update a multi-instance actor are running, which is meant to leave the mover time.
But `ActorLocator` asks again only every 600 ms, so the handover starts after 1.2 s at best. A call over HTTP has 1.5 s for that, the handover and its own work.

**Fix** The delay is now 500 ms, so the second request starts the handover. Since [O2](O2-a-leave-strands-tasks.md) was mended, a task that a move overtakes is finished by its retry.

**Test** `TaskReplayTest#aTaskThatAsksForAMoveIsServedWhileItsActorRunsOtherTasks` got `in_doubt` before, with the same reason, and now passes. The check itself was not run again. With the actor idle, the same call is confirmed.

**Cost** A task that takes over 0.5 s is now cut short by a move, and must be retried.

**Attacked** By reading. A task that the move cuts short can be retried.

**Seen again** in runs 6 and 7 of [the check](../promise-runs.md), at last with no fault in force. Its record showed a second cause. A request that was put off was dropped, and the delay began afresh
whenever the actor had been idle for a moment. So tasks that came with gaps put off one request after the other, and nobody moved the actor in a gap.
A simulation of restarts showed a third: a handover that met a stopping node was repeated only after 800 ms.

**Second fix** The owner keeps the request, and takes it up as soon as its tasks have ended or the 500 ms are over. A handover is repeated as soon as its shard has a new host.
In 20 simulated runs with three regions and far more moves than the check makes, failed movers fell from 292 to 19 of about 1,500.

**Test** `TaskReplayTest#andIfThoseLeaveGaps` was refused before, with the check's reason. `StoppingHostTest#soIsOneWhoseActorIsOnItsWayToTheNode` failed before too.

**Left** Most of those 19 were cut short by another region's move, and had no time to start again. A call is answered within 2 s, finished or not, and regions were up to 250 ms apart.
To hold new tasks back while a move waits was tried, and gained next to nothing.

**Attacked again** Both new cases fail without the second fix, and reading found no harm in it. But what is left needs no fault: `ContestedMoveTest#andIfTheyOverlap` is expected to fail.
In [P-13](P-13-a-task-is-in-doubt-as-a-node-stops.md)'s rerun of the check, two tasks were cut short in the upgrade, with that test's reason.

**Third fix** The mark of an unfinished task moves with its actor, and the next region [runs it at once](../unfinished-tasks.md). The marked case then passed, but under only four of seven seeds, so it now tries twelve.
`UnattendedTaskTest#andAfterItsActorHasMovedAwayAndBack` holds that the task ends.

**Found by** The tester who ran the check of the promises.
