# E170. A huge result of blocking work crashed its shard at every retry

**Showed** A task made a debit, and got a `byte[]` of 62 MB from blocking work. Each attempt ended the shard's epoch with "a batch has grown too large for the store", and the task stayed half done. No fault was needed.

**Found by** a tester, on real processes.

**Cause** The task's log took a `byte[]` or a `String` of any size, though its steps count on no answer being over 8 MiB.

**Fix** A result that takes over 8 MiB is not logged, like one of any other type. The first run is told it, and a retry did the work again, until [E8005](E8005-a-card-was-charged-at-every-retry.md). An exception was already bounded, at 64 KiB.

**Test** `BlockingReplayTest#workWhoseResultIsTooLargeForTheLogIsNotDoneAgain` fails without the fix. `#aRetryIsToldALargeResultThatFits` guards the other side.

**Cost** A result of 8 to about 58 MiB used to be kept for a retry. Now a crash leaves its task stuck. No format has changed, and a larger result that is already in a log is still read.

**Attacked, by reading** No hole was found. The bound is on the encoded bytes, so it holds for a string that grows in UTF-8 or has lone surrogates. Several results that each fit go into separate steps, and one that is left out is redone by the path that other types already took.
