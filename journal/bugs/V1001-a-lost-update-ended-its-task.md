# V1001. An update that was lost ended its task half done

**Fixed.**

**Found by** a test from outside, with a disk that was full for 3 s.

**Showed** A task made a debit, and its credit to a multi-instance actor was lost before it was journaled. The task was rejected, with advice to submit it again. A trade that was lost after an update did the same.

**Cause** `Lost` counted as the actor's verdict.

**Fix** It counts as [a failure that may pass](../task-failures.md). If the task does not catch it, the next run logs that the update has a new id, and submits it under that.
An update with a key of its own [gets no new id](V2002-an-applied-key-was-told-lost.md). To submit anew without telling the code would save a run, but tasks that catch `Lost` would no longer hear it.
It costs one step in the log for each loss, at most about two a minute.

**Test** `LostUpdateOfTaskTest#aPurchaseAfterAFeeIsMadeOnceThoughItsTradeWasLost`, and the trades of `TaskShapesTest`.
