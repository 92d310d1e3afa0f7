# M19. A receipt says `tentative` after `confirmed`

**Shows** A client hears that 100 updates are confirmed. Its host dies, and the region is cut off. The last receipt then says `tentative`. Nothing is lost.
[P-6](P-6-a-replaced-host-says-tentative.md) looks the same, but has another cause.

**Cause** `PushedState` delivers the verdicts of a heavy push before the save that records them.

**Fix** Not tried yet. Save each run's kind and version with the state, and put off only the results.

**Test** `ExceptionsAtCopiesTest#aReceiptDoesNotSayTentativeOnceItsUpdateWasAcknowledgedAsConfirmed` is expected to fail.
