# E1102. A refund that a task did not wait for was never sent

**Partly fixed.** Such a refund comes once the failure has lasted 5 s, where `77c1a9ed` sent it at once. One that Tern takes for a count is not sent, and its task is listed as stuck:
that from a `whenComplete` which reads neither parameter, or which goes to an actor that the task cannot have changed.

**Found by** a test from outside of the first fix of [E908](E908-an-observer-was-taken-for-a-handler.md). No release had it.

**Showed** Work failed for good, and the task refunded in `whenComplete`. It stayed in doubt, with no refund. After a second fix the refund came five minutes late.

**Cause** Neither fix could tell a refund from a count, so both treated them alike.

**Fix** [A call's origin](../task-failures.md#counts-and-refunds) tells them apart. To judge by what a callback has read before its call was built, and [undone](E3101-finer-guesses-at-a-refund-were-wrong.md).

**Why the rest is left** `if (e != null) other.note()` may be a count or a refund. To send it and end the task, as `77c1a9ed` did, leaves the task that only counted half done for good.
To send it and try the work again pays twice if it was a refund. To hold it loses nothing, and the task still ends whole once its work succeeds. The 5 s make the same choice for a blip.

**Test** `TaskShapesTest#aRefundThatTheTaskDoesNotAwaitIsSentWithinSeconds`. `#evenIfItGoesToAnActorThatTheTaskHasNotChanged` is expected to fail.
