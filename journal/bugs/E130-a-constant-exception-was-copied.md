# E130. A task did not know a constant exception of its blocking work

**Fixed.** A failure that may pass [no longer reaches a task's code](../task-failures.md), and what is told below of the fix is gone.

**Showed** With no fault, blocking work threw a constant, and the task looked for it with `==` in order to refund. It was confirmed as paid, with a debit and no refund.

**Found by** a tester, on real processes.

**Cause** [E110](E110-a-retry-heard-another-failure.md)'s fix told every run a copy of the exception, even the first.

**Fix** A run that does the work is told the exception itself. The log holds a copy only if the work made that exception and all within it, which their stack traces show.
One that was made while a class was being initialized does not count. For any other a retry does the work again, and so meets the same constant.
A `Rejected` now has a stack trace if it is made in blocking work, so that a new one is still copied.

Work that makes an exception and keeps it in a field cannot be told from work that only throws it. A retry that skips the work lacks all that it left in memory, and the guide says so.

**Test** `BlockingReplayTest#noRunIsToldAnyOtherException`. `OldDataIT` has an old log with a constant.

**Cost** The work is also done again if the exception or a cause has no stack trace, or was made on another thread, as an asynchronous client's is.
If that leads to other calls, the task stays in doubt and says why.

**Attacked on real processes** Work failed in eleven ways. Every first run knew its constant, and after a cut a retry did such work again. But a reset connection of `java.net.http.HttpClient` has a cause from another thread, so once the service had recovered, each retry called it again and stayed in doubt, where before this fix the task finished. And a constant that is thrown with `fillInStackTrace()` was still copied, so its retry went the other way and was confirmed. Those are [E151](E151-a-failed-http-call-stranded-its-task.md) and [E161](E161-a-refilled-constant-was-copied.md).
