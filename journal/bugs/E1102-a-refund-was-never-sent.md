# E1102. A refund that a task did not wait for was never sent

**Fixed.** A failure that may pass [no longer reaches a task's code](../task-failures.md), and what is told below of the fix is gone. A refund after a rejection is sent at once.

**Found by** a test from outside of the first fix of [E908](E908-an-observer-was-taken-for-a-handler.md). No release had it.

**Showed** Work failed for good, and the task refunded in `whenComplete`. It stayed in doubt, with no refund. After a second fix the refund came five minutes late.

**Cause** Neither fix could tell a refund from a count, so both treated them alike.

**Fix** [A call's origin](../task-failures.md#counts-and-refunds) tells them apart. To judge by what a callback has read before its call was built, and [undone](E3101-finer-guesses-at-a-refund-were-wrong.md).

**Test** `TaskShapesTest#aRefundThatTheTaskDoesNotAwaitIsSentAtOnceAfterARejection`.
