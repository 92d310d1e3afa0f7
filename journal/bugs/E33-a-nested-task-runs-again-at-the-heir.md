# E33. A nested task that ran on during a leave went another way at the heir

**Showed** A task with no key called a task of a multi-instance actor, and their region left. The caller was confirmed, though one update had been applied twice and another never.

**Cause** [O2](O2-a-leave-strands-tasks.md)'s fix repeats such a call at the heir. But a shard passes its records on once, and the nested task runs on there until every other shard is done.
The heir then went on from a log that lacked the last steps.

**Fix** A nested task that may have run in a region which has left is not repeated, as before O2's fix. To stop it when its shard is sealed would also cut short the tasks that players call there, which nobody can retry elsewhere.

**Test** `NestedTaskTest#whatATaskDidLateInALeaveIsNotDoneInAnotherWayAtTheHeir` fails without the fix.

**Cost** Such a task stays part done, and says so, if its nested task is unanswered when the leave ends. One with an idempotency key is not affected.

**Attacked** Only by reading the change, which found nothing.
