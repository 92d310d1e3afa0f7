# E908. A failure that a task did not catch ended it half done

**Fixed.** A failure that may pass [no longer reaches a task's code](../task-failures.md), and what is told below of the fix is gone. That also ends E1103, where a count in a `handle` was taken for a refund.

**Found by** a test of a studio's game from outside.

**Showed** A task made a debit, and its blocking work failed once. It had no handler, only a `whenComplete` that counted in another actor. It was rejected for good, with no credit.

**Cause** A failure counted as caught whenever an update followed it, so it went into the log. Several failures counted as caught once three runs had met them.

**Fix** A call from a `whenComplete` that can be no refund never makes a failure final, however long that lasts. [task-failures.md](../task-failures.md) has the rule, the options and the cost.

**Test** `TaskShapesTest#noHandlerHearsOfAnOutageOfHalfAnHour`, and its drawn tasks.
