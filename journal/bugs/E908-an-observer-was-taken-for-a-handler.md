# E908. A failure that a task did not catch ended it half done

**Partly fixed.** A count is still taken for [a refund](E1102-a-refund-was-never-sent.md) where the two have the same code: in a `handle` or an `exceptionally` that throws the failure on (E1103),
or in a `whenComplete` that reads the failure and calls what the task may have changed: an actor, or by blocking work the world outside. No rule can tell those apart, since only the update's meaning differs.

**Found by** a test of a studio's game from outside.

**Showed** A task made a debit, and its blocking work failed once. It had no handler, only a `whenComplete` that counted in another actor. It was rejected for good, with no credit.

**Cause** A failure counted as caught whenever an update followed it, so it went into the log. Several failures counted as caught once three runs had met them.

**Fix** A call from a `whenComplete` that can be no refund never makes a failure final, however long that lasts. [task-failures.md](../task-failures.md) has the rule, the options and the cost.

**Test** `TaskShapesTest#anObserverDoesNotCatchAFailure` and `#norOneThatLastsHalfAnHour`. `#tasksOfManyShapesEndAsTheirCodeSays` and `#soDoThoseThatLeaveUpdatesUnawaited` draw tasks, and fail each of their steps.
`./tern bugs E1103` is expected to fail.
