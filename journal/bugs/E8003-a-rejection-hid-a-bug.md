# E8003. A rejection hid a bug in its refund, or in its neighbour

**Open.** The manual states the case of `allOf`, and not that of `whenComplete`.

**Found by** a scripted simulation of the contract for tasks.

**Showed** A task takes a payment, and its next update is rejected. Its refund, in a `whenComplete`, throws. The task ended with the rejection: paid, not refunded and not listed. The same refund in an `exceptionallyCompose` is listed.
So it ended with `allOf(rejected, throws)`, while `allOf(throws, rejected)` is listed.

**Cause** `TaskFailures.phaseAfter` sees only the exception of the task's future, and its causes. `whenComplete` keeps the first failure, and `allOf` the leftmost.

**Fix** Two leads. The JDK adds what a `whenComplete` throws to the first failure as suppressed, so look there too. For joins, have the context make futures of a subclass that lists the stages which depend on them, through `newIncompleteFuture`.
At a rejection, a last stage that has failed with no `Rejected` among its causes is a bug. A stage that the code has handled must not count, and `allOf` itself makes a plain future.

**Test** `TaskAttacksTest#aBugBesideARejectionIsListed`, in [a patch](../unlanded-task-attacks.diff).
