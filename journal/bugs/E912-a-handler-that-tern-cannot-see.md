# E912. Beside a branch that has failed, a handler on one of the JDK's futures is misread

**Open.**

**Found by** `TaskShapesTest`, while [E908](E908-an-observer-was-taken-for-a-handler.md) was being fixed.

**Showed** A task joins two branches. One is `allOf(...).exceptionally(...)`, and throws `Rejected`. The other meets a passing failure, and does not catch it. The join shows only the first, so the task is rejected with the second half done.
The other way round, a failure that such a handler has caught is tried again for as long as it lasts, if the task ends with an older exception.

**Cause** Tern sees the handlers and failures of its own futures, and of those chained to them. `allOf`, `anyOf` and `completedFuture` make plain ones.

**Fix** None. `CompletableFuture` has no hook for its static methods, and its dependants cannot be read without opening `java.base`. A node could rewrite those calls as it loads the game, but the test kit would then behave otherwise.
A handler is seen if it is chained to `call().thenCompose(_ -> allOf(...))`.

**Test** `TaskShapesTest#norByARejectionThatOnlyTheJdksFuturesHaveHeld`, which is expected to fail.
