# E1102. A refund that a task did not wait for was never sent

**Partly fixed.** The refund comes after five minutes or more, where `77c1a9ed` sent it at once. A task that awaits its refund, as in `exceptionallyCompose`, has no such wait.

**Found by** a test from outside of the first fix of [E908](E908-an-observer-was-taken-for-a-handler.md). No release had it.

**Showed** Work failed for good, and the task refunded in `whenComplete`. It stayed in doubt, with no refund. So did one with a handler that [Tern cannot see](E912-a-handler-that-tern-cannot-see.md) (E1104).
One that reworded a passing failure, with no cause, was rejected half done (E1103).

**Cause** That fix dropped every call that followed an uncaught failure, and knew a failure only by its chain of causes.

**Fix** Such calls are held back for five minutes, and then sent. Only a `Rejected` is a handler's last word.

**Test** `TaskShapesTest#anObserversUpdateIsSentIfTheFailureNeverPasses`.
