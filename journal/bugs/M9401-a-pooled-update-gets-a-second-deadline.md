# M9401. A pooled update gets a second deadline

**Fixed.** No release has it. The answer was late and true, and nothing was lost.

**Found by** One of 300 fresh seeds of `calls`. On `b59900c72`: `./tern sim --seed 73154 --kind calls --trace`.

**Showed** `AnsweredInTime`: an update of a multi-instance actor was made at 6,763 ms and first answered, in doubt, at 9,783. The limit is 2 s.

**Cause** Its host was starved, and at 8,077 ms answered that the update "cannot be pooled". `PooledUpdates.Answers.repeat` then makes a new call under the key, and `RequestTracker.open` gives that a whole deadline of 1.7 s.
The network dropped its answer. So a [pooled](../pooled-updates.md) update can take twice its caller's deadline.

**Fix** The repeat keeps the first call's `openedMs` (`RequestTracker.takeOver`). The open calls expire in their order, and it is out of that, so it has a timer of its own.

**Test** `PooledUpdatesTest#oneThatIsSentBackToGoUnderItsKeyKeepsItsDeadline`.
