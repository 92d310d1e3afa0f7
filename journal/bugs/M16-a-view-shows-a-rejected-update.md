# M16. A view shows an update whose caller was told that it is rejected

**Shows** At 20,000 updates a second and with no fault, a player hears *rejected*, and at once reads a view that has his update and no `staleMs` (promise 3).

**Cause** With over 128 updates open, the old view serves until a rebase has replaced it. `Deliveries` does not wait for that.

**Fix** Not tried yet. Hold a rejection until the view rests on a prefix that covers it.

**Test** `BacklogAtCopiesTest#aViewDoesNotShowAnUpdateWhoseCallerHasBeenToldThatItIsRejected` is expected to fail.
