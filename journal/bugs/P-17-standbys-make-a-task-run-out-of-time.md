# P-17. With standbys, a task with a few steps abroad runs out of time

**Partly fixed.** It needs no fault. The task is answered *in doubt*, and a retry with its key gets its outcome.

**Found by** The scenario `upgrade` in [run 16 of the check of the promises](../promise-runs.md), the first with standbys on by default.

**Showed** 36 of 30,574 calls were in doubt in a rolling upgrade, in which none should fail (R60). `77c1a9ed` had no standbys by default, and held that line.

**Cause** Nothing leaves a region before [its cause is shipped](../standby.md#what-the-gate-costs). So a task's update abroad waits at the `StandbyGate` of the task's region, and its answer waits at that of the other.
A step that took one round trip between regions now takes three: its own, and one to each side's standby. A call over HTTP still has 1.5 s.
Three such steps use most of that, or all. A move ([P-11](P-11-a-move-runs-out-of-time-behind-tasks.md)) or a stopping node ([P-13](P-13-a-task-is-in-doubt-as-a-node-stops.md)) then finds no time to spare.

The scenario was run once more each way, on eight cores of a busy machine. The times are those of the first attempts of tasks that asked for no move.

| standbys | median | 90th percentile | cores saturated | calls that broke R60 |
| --- | --- | --- | --- | --- |
| on | 797 ms | 1,344 ms | 7 of 104 s | 24 of 29,820. The tasks among them were spread over the upgrade. The others came together, as one node stopped: [KN20](KN20-a-call-fails-in-a-rolling-upgrade.md). |
| off | 391 ms | 704 ms | 39 of 127 s | 11 of 39,020, all on saturated cores before the first node stopped. None failed in the nine restarts. |

In virtual time, with no load and no fault, a task that was called from abroad and made three updates there took 353 to 994 ms without standbys, over twelve seeds.
With them it took 917 ms or more, and was in doubt under five seeds.

A trace of one seed shows six waits at a gate, two for each step, and each of about a round trip to the standby. The call and its answer pass none. Safety needs both kinds:

- Without the wait before a step, a promotion of the task's region can lose the log that led to an update which stands. A later run may then be told other things, or never start.
- Without the wait before its answer, a promotion of the other region can lose an update on which the task has gone on.

With no deadline the twelve seeds take 916 to 2,072 ms, and two take over 2 s. So with these messages no deadline both serves the task and keeps the promise of an answer within 2 s.

**Fix** A step and its answer now travel while their causes are shipped, and [the standby tells the receiver](../early-messages.md). Two of the twelve seeds are still in doubt, whose regions are over 230 ms apart.

**Left** A step on a multi-instance actor still waits at both senders.

These were weighed, and not built.

| option | why not |
| --- | --- |
| Let steps or their answers pass the gate | A promotion could then leave a task half lost. For answers, that is a planted bug which the seeds find. |
| Give a task longer | A call is answered within 2 s. What is left of that is at most one more step. |
| Let only the first step wait, and make later ones again after a promotion | That holds only for code that takes the same way each time, which the log is there to check. |
| Hold a forwarded task's attempt for 1.45 s, in place of 1.1 s | A task that ends just after 1.1 s would save up to a round trip. But the retry would leave later, too late for a Java client's 1.7 s on a long link. |
| Ship more often | Spans leave 40 ms apart, so it gains little beside a round trip, and [it costs CPU](../standby-shipping.md#what-it-costs). |
| Turn standbys off by default | A destroyed region would again lose all since its last backup. |

**Test** `TaskAbroadTest#andWithThem` is expected to fail. Its neighbours hold that a step is answered early, that the task is served without standbys, and that with them a retry is served and repeats no payment.
