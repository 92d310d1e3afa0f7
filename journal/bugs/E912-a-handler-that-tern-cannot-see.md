# E912. Beside a branch that has failed, a handler on one of the JDK's futures was misread

**Fixed.** A failure that may pass [no longer reaches a task's code](../task-failures.md), and what is told below of the fix is gone.

**Found by** `TaskShapesTest`, while [E908](E908-an-observer-was-taken-for-a-handler.md) was being fixed.

**Showed** A task joined two branches. One was `allOf(...).exceptionally(...)`, and threw `Rejected`. The other met a passing failure, and did not catch it. The join showed only the first, so the task was rejected with the second half done.
The other way round, a failure that such a handler had caught was tried again for as long as it lasted, if the task ended with an older exception (E1104).

**Cause** Tern sees the handlers and failures of its own futures, and of those chained to them. `allOf`, `anyOf`, `completedFuture`, `failedFuture` and `new CompletableFuture` make plain ones.

**Fix** A node rewrites those calls as it loads the game, so that within a task they give one of the task's own. A handler that makes an update is known by the stack, on any future.
`CompletableFuture` has no hook for its static methods, and its dependants cannot be read without opening `java.base`.

**Test** `TaskShapesTest#aBranchIsNotHiddenByItsNeighboursRejection`.
