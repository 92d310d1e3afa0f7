# E16. A task that went on from another thread crashed shards

**Showed** A task chained its updates to a future that another thread completes. Of some 2,000 such tasks, up to 91 stayed in doubt, and in one run 19 shards
failed and were loaded again. No update was applied twice.

**Cause** `TaskCalls` changes the task's lists on whichever thread calls it. Only a comment forbade that.

**Fix** On a node, the context throws on any thread but its loop's, and names `context.blocking`. That holds for calls, inquiries, blocking work, `random` and `mintKey`. The test kit does not check it.

**Test** `GuardedTypeTest#aTaskCannotUseItsContextOnAnotherThread` fails without the fix. On real processes every such task was decided, and no shard failed.

**Cost** Such a task used to work most of the time. It now fails as for any other bug of its code.

**Attacked** By reading. The context is used on its loop in every way that the documents allow.

**Found by** The reviewers of `675720e5`.
