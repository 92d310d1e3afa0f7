# E8005. Behind a generic helper, a card was charged at every retry

**Fixed.** Work that `c06151e8` logged without its result is still done again, as its manual said.

**Found by** a scripted simulation of the contract for tasks.

**Showed** A helper `<T> CompletableFuture<T> metered(TaskContext, Callable<T>)` calls `blocking`, and the work returns a plain class with the charge's id. That compiles. After one cut of 12 s the card was charged 25 times in an hour.
The task was listed as making other calls, and went on charging. With no fault, a `TreeMap` behind the same helper was charged for and never used, since its copy is of another class.

**Cause** `WorkResultCheck` passes a type variable. The log then has no result, so each run does the work again (`TaskReplay.redo`), gets another id, and diverges. A stuck task is tried every few minutes.

**Fix** The log notes that the work is done and that it cannot hold the result, as for one of over 8 MiB. A later run stops there, and the task is listed.
The run that has the original therefore does not end for a failure that may pass, but tries again for its three minutes. Sorted maps and sets are logged as such.

To fail the first run would show the flaw in a test, but would also strand every task whose result is merely large. To keep the result in memory for the next run is wrong if the code has changed it.

**Test** `TaskAttacksTest#workBehindAGenericHelperIsDoneOnce` and `#aSortedMapBehindAGenericHelperKeepsItsType`. `#aResultThatNoLogHoldsLeavesItsTaskListedAfterACrash` has the crash.
