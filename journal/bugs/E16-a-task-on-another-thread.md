# E16. A task that goes on from another thread crashes shards

**Shows** A task chains its updates to a future that another thread completes. Of some 2,000 such tasks, up to 91 stayed in doubt, and in one run 19 shards
failed and were loaded again. No update was applied twice.

**Cause** `TaskCalls` changes the task's lists on whichever thread calls it. Only a comment forbids that.

**Fix** Not tried yet. Have the context throw on any thread but its loop's, and name `context.blocking`.

**Test** `./tern bugs E16`.
