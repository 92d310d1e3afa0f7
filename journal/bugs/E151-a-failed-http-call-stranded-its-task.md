# E151. A task that caught a failure of an HTTP client stayed half done

**Fixed.** A failure that may pass [no longer reaches a task's code](../task-failures.md), and what is told below of the fix is gone. Only a subclass of `Rejected` that holds more than plain values changes its form, and does so in every run.

**Showed** A task made a debit, caught a refused connection of `java.net.http`, and began a refund that a cut delayed. Once the bank was back, each retry called it again, succeeded, and was in doubt. The refund never came.

**Found by** a tester, on real processes.

**Cause** Since [E130](E130-a-constant-exception-was-copied.md)'s fix, an exception is logged only if the work made it and its causes. The client makes the cause on a thread of its own.

**Fix** An exception whose stack trace has only the JDK's code is logged too. No code of the game made it, so none knows it by its identity.

**Second fix** A cause that a library's client made on its own thread still had the work done again. Now every failure is logged, and the first run too is told only what the log holds. See [unfinished-tasks.md](../unfinished-tasks.md).

**A failed attempt** Woven tests of a type were made to answer for the original. That [kept other handlers from their refunds](E3102-a-woven-test-of-a-type-threw.md), and was undone.

**Test** `BlockingReplayTest#noRunIsToldAnyOtherException` and `#everyRunIsToldOnlyTheReasonOfOneThatHoldsMoreThanPlainValues`.

**Cost** An exception that holds more than plain values reaches the task as `WorkFailed`. One that is kept in an instance field, or has no stack trace, reaches it as a copy.

**Attacked on real processes,** after the first fix. Work failed in `java.net.http` by a reset, a refusal, a timeout, `sendAsync` and `orTimeout`, and a cut delayed the task's next update. Once the service was well again, all five retries ended as a run with no cut does, and none called the service again.
