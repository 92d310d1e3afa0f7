# M16. A view showed an update as tentative whose caller had been told its verdict

**Showed** At 20,000 updates a second and with no fault, a player heard *rejected*, and at once read a view that had his update (promise 3).
[The check of the promises](../promise-runs.md) saw the same of a confirmation: the view had the update in the place that it did not get.

**Cause** With over 128 updates open, the old view serves until a rebase has replaced it. Verdicts did not wait for that.

**Fix** `ViewGate` holds every verdict, be it pushed, asked for by a receipt or given to a repeat, until the view rests on a prefix that covers it.

**Test** `BacklogAtCopiesTest#aViewDoesNotShowAnUpdateWhoseCallerHasBeenToldThatItIsRejected`, and its twin for a confirmation. Both fail without the fix.

**Cost** At a busy copy a verdict comes one rebase later: from 50 ms to about a second, and longer while a long backlog drains. We did not measure that under load.

**Attacked** By reading only, together with [M19](M19-a-receipt-goes-back-to-tentative.md). No verdict is held for ever. But if no rebase can finish an open update, earlier verdicts wait until that one has its own, which may be after a partition.

**Found by** The reviewers of `675720e5`.
