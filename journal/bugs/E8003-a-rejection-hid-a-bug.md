# E8003. A rejection hid a bug in its refund, or in its neighbour

**Fixed,** but for a join of branches that were begun at different times.

**Found by** a scripted simulation of the contract for tasks.

**Showed** A task takes a payment, and its next update is rejected. Its refund, in a `whenComplete`, throws. The task ended with the rejection: paid, not refunded and not listed. The same refund in an `exceptionallyCompose` is listed.
So it ended with `allOf(rejected, throws)`, while `allOf(throws, rejected)` is listed.

**Cause** `TaskFailures.phaseAfter` sees only the exception of the task's future, and its causes. `whenComplete` keeps the first failure, and `allOf` the leftmost.

**Fix** The context's futures are of a subclass, which `TaskStages` lists with the stages that depend on them. An exception is handled if a stage that was given it ended otherwise.
At a rejection, one that is not handled is the task's failure instead. A `Rejected` keeps no suppressed exceptions, so that subclass watches `whenComplete` itself.

`allOf` makes a plain future, whose handlers are not seen. To count every such exception would list a task that handles it there and is rejected later.
So it counts only if one of its stages was made in the same turn as one that failed with the rejection. To see those handlers would take weaving, which the test kit does not do.

**Test** `TaskAttacksTest#aBugBesideARejectionIsListed`. `#anExceptionThatWasHandledDoesNotHoldUpARejection` guards the other side.
