# E2103. A refund to an actor that the task had changed was never sent

**Fixed.** A failure that may pass [no longer reaches a task's code](../task-failures.md), and what is told below of the fix is gone.

**Found by** a test of recent fixes from outside. No release had it.

**Showed** A task took gold by a letter, or from a `whenComplete`, and refunded in another when its work failed. It stayed stuck.

**Cause** [The test of a refund](../task-failures.md#counts-and-refunds) missed both ways of changing an actor.

**Fix** It counts both. So more counts that read the failure are taken for refunds, as `77c1a9ed` took all: one that follows a letter, or an earlier count in the same actor.

**Test** `TaskShapesTest#noHandlerHearsOfAnOutageOfHalfAnHour`, and its drawn tasks.
