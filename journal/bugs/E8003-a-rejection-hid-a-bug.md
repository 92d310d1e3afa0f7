# E8003. A rejection hid a bug in its refund, or in its neighbour

**Fixed.**

**Found by** a scripted simulation of the contract for tasks.

**Showed** A task takes a payment, and its next update is rejected. Its refund, in a `whenComplete`, throws. The task ended with the rejection: paid, not refunded and not listed. The same refund in an `exceptionallyCompose` is listed.
So it ended with `allOf(rejected, throws)`, while `allOf(throws, rejected)` is listed.

**Cause** `TaskFailures.phaseAfter` sees only the exception of the task's future, and its causes. `whenComplete` keeps the first failure, and `allOf` the leftmost.

**Fix** The context's futures are of a subclass, which `TaskStages` lists with the stages that depend on them. An exception is handled if a stage that was given it ended otherwise.
At a rejection, one that is not handled is the task's failure instead. A `Rejected` keeps no suppressed exceptions, so that subclass watches `whenComplete` itself.

`allOf`, `anyOf`, `completedFuture`, `failedFuture` and `new` make plain futures, whose stages are not seen. At first an exception counted only if it was begun in the same turn as the rejection, which missed a join of branches that were begun at different times.
Now the compiler's `TaskWeaver` rewrites each class file that makes such a future, so that within a task it gets one of the task's own. That holds in the test kit too, and the guess is gone.
A join of the context's own, with `allOf` refused, would have broken every task that follows the cookbook, and still missed a chain that starts at `completedFuture`.

At first the weaver adopted a future only where it was made. That passed over one in a static field, as in `allOf(rejected, DONE.thenRun(bug))`, and those of `completedStage`, `failedStage` and method references.
So it now also adopts the receiver and the arguments of each call that chains or joins futures.

Three gaps were left after that. A reference such as `DONE::thenRun` now goes to a bridge in its class, which adopts when it is called. A stage of another run is adopted like a plain future.
And a node weaves its libraries as it loads them, with the same `TaskCodeWeaver`. The test kit loads no classes, so there a library's futures stay plain.

**Test** `TaskAttacksTest#aBugBesideARejectionIsListed`. `#anExceptionThatWasHandledDoesNotHoldUpARejection` guards the other side, and `WovenLibraryTest` has the libraries.
