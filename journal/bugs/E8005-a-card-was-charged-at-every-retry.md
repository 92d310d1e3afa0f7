# E8005. Behind a generic helper, a card was charged at every retry

**Open.** The manual says that a later run does such work again, and not that this may never end.

**Found by** a scripted simulation of the contract for tasks.

**Showed** A helper `<T> CompletableFuture<T> metered(TaskContext, Callable<T>)` calls `blocking`, and the work returns a plain class with the charge's id. That compiles. After one cut of 12 s the card was charged 25 times in an hour.
The task was listed as making other calls, and went on charging. With no fault, a `TreeMap` behind the same helper was charged for and never used, since its copy is of another class.

**Cause** `WorkResultCheck` passes a type variable. The log then has no result, so each run does the work again (`TaskReplay.redo`), gets another id, and diverges. A stuck task is tried every few minutes.

**Fix** Leads: do not do logged work again under disk format 8, but list the task, as for a result that the build cannot read. Better, treat such a result as a bug in the first run, where a test meets it.
Or have the compiler follow a type variable to the callers of its method.

**Test** `TaskAttacksTest#workBehindAGenericHelperIsDoneOnce` and `#aSortedMapBehindAGenericHelperKeepsItsType`, in [a patch](../unlanded-task-attacks.diff).
