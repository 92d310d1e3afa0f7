# E161. A constant exception with a new stack trace was copied

**Fixed.** A failure that may pass [no longer reaches a task's code](../task-failures.md), and what is told below of the fix is gone.

**Showed** Blocking work threw `DECLINED.fillInStackTrace()`, and the task looked for it with `==`. After a cut its retry was told a copy, and a declined payment was confirmed as paid.

**Found by** a tester, on real processes.

**Cause** [E130](E130-a-constant-exception-was-copied.md)'s fix tells a new exception by its stack trace, and this one looks new.

**Fix** Such a trace begins in the class that asked for it. If that class names `fillInStackTrace` at all, the exception is not copied.

**Test** `TaskShapesTest#noHandlerHearsOfAnOutageOfHalfAnHour`, and its drawn tasks.

**Cost** Each failure of blocking work reads one class file. Work that fails in such a class is done again by a retry.

**Attacked on real processes** The first script passed, and so did a constant that a helper class refills. But after a cut, a declined payment was still confirmed as paid if the constant got its trace from `orElseThrow(DECLINED::fillInStackTrace)` or from `setStackTrace`, in two runs of two.

Both are mended: the check reads the first class of the trace that is not the JDK's, and looks for both names. The two new cases of that test failed before.
