# E908. A failure that a task did not catch ended it half done

**Partly fixed.** If the failure lasts over five minutes, such a task is still rejected: Tern cannot tell its count from [a refund](E1102-a-refund-was-never-sent.md). So is one that awaits its count and then throws the failure on (E1103). What Tern cannot see of a task's futures is [E912](E912-a-handler-that-tern-cannot-see.md).

**Found by** a test of a studio's game from outside.

**Showed** A task made a debit, and its blocking work failed once. It had no handler, only a `whenComplete` that counted in another actor. It was rejected for good, with no credit.

**Cause** A failure counted as caught whenever an update followed it, so it went into the log. Several failures counted as caught once three runs had met them.

**Fix** A run whose future fails with the failure ends with no outcome, and what the code has asked since is held back. [task-failures.md](../task-failures.md) has the cases with several branches, the options and the cost.

**Test** `TaskShapesTest#anObserverDoesNotCatchAFailure`, and `#tasksOfManyShapesEndAsTheirCodeSays`, which draws tasks and fails each of their steps. `#norOneThatLastsHalfAnHour` is expected to fail.
