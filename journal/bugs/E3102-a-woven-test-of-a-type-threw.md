# E3102. A handler that refunds every failure never refunded

**Fixed.** A failure that may pass [no longer reaches a task's code](../task-failures.md), and what is told below of the fix is gone.

**Found by** a test of recent fixes from outside. No release had it.

**Showed** The handler only worded its reason by a pattern or a switch. It threw before its refund, in every run.

**Cause** An attempt at [E151](E151-a-failed-http-call-stranded-its-task.md) had `instanceof` take a `WorkFailed` for its original, so the cast that followed failed. A switch was made to throw.

**Fix** The attempt is undone.

**Test** `TaskShapesTest#noHandlerHearsOfAnOutageOfHalfAnHour`, and its drawn tasks.
