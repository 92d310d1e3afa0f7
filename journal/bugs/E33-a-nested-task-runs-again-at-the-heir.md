# E33. A nested task that ran on during a leave went another way at the heir

**Showed** A task with no key called a task of a multi-instance actor, and their region left. The caller was confirmed, though one update had been applied twice and another never.

**Cause** [O2](O2-a-leave-strands-tasks.md)'s fix repeats such a call at the heir. But a shard passes its records on once, and the nested task runs on there until every other shard is done.
The heir then went on from a log that lacked the last steps.

**Fix** A nested task always has a named id, as it had if its caller has a key. So it runs where its actor's sequencer is, and its log moves with the actor, after which the old run can log nothing more.
The first fix was to leave such a task part done; that special case is gone.

**Test** `NestedTaskTest#whatATaskDidLateInALeaveIsNotDoneInAnotherWayAtTheHeir` now asks that the task is confirmed, with each update made once. Before, it ended in doubt.

**Cost** A nested task of a multi-instance actor needs its sequencer's region within reach, and reads that region's views.

**Attacked** By reading. A task with no key that called such a task under disk format 3 is in doubt when it is retried after the upgrade, since its call has another kind now. It repeats nothing.

**Found by** A reviewer who was trying to break the fix of [O2](O2-a-leave-strands-tasks.md).
