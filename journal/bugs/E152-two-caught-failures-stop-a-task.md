# E152. A task that catches two failures side by side does not go on

**Fixed.** A failure that may pass [no longer reaches a task's code](../task-failures.md), and what is told below of the fix is gone.

**Showed** A task made a debit, asked two banks at once, and caught both their exceptions in order to refund. Every retry was in doubt, and the debit stood. Asked in turn, the same banks led to the refund.

**Found by** a tester, on real processes.

**Cause** When the code makes its next update, only the last failure that it was told is known to be caught. To log one that is not would doom every retry, so `Task.advance` ends the run.

**Fix** The shard runs the task again. Once three runs in a row have met the same failures of blocking work, they share a step.

**Test** `TaskShapesTest#noHandlerHearsOfAnOutageOfHalfAnHour`, and its drawn tasks.

**Cost** The refund comes a few seconds late. A failure that is not caught, and comes three times beside one that is, rejects the task though it might have passed later.
