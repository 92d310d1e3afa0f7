# E904. A task that caught a failure and threw `Rejected` never ended

**Fixed.** A failure that may pass [no longer reaches a task's code](../task-failures.md), and what is told below of the fix is gone.

**Found by** a test of a studio's game from outside.

**Showed** A task turned a library's exception into `Rejected("bad receipt")`. Every repeat was in doubt, and the work ran 20 times in 25 s.

**Cause** Any rejection that followed an unlogged failure was taken for that failure.

**Fix** The run looks at what the future failed with; see [task-failures.md](../task-failures.md). A `Rejected` that blocking work gets from `join` or `get`, in a wrapper, is now its last word too.

**Test** `TaskShapesTest#noHandlerHearsOfAnOutageOfHalfAnHour`, and its drawn tasks.
