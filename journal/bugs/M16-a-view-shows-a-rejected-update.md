# M16. A view shows an update whose caller was told that it is rejected

**Shows** At 20,000 updates a second and with no fault, a player hears *rejected*, and at once reads a view that has his update and no `staleMs` (promise 3).

**Cause** With over 128 updates open, the old view serves until a rebase has replaced it. `Deliveries` does not wait for that.

**Fix** Not tried yet. Hold a rejection until the view rests on a prefix that covers it.

**Test** `BacklogAtCopiesTest#aViewDoesNotShowAnUpdateWhoseCallerHasBeenToldThatItIsRejected` is expected to fail.

**Seen again** [The check of the promises](../../audit/promises/RESULTS.md) on `20f2f3b0` broke R3.b once, which the two runs before the fixes had not. An update was confirmed as version 332, and a read just after it gave version 315
with that update as tentative, in place 326, and no `staleMs`. The cause above fits, but was not traced, and a regression is not ruled out. The fix must cover confirmations too, which the case does not.
