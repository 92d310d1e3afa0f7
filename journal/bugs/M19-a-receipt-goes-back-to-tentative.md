# M19. A receipt said `tentative` after `confirmed`

**Showed** A client heard that 100 updates were confirmed. Its host died, and the region was cut off. The last receipt then said `tentative`. Nothing was lost.
[P-6](P-6-a-replaced-host-says-tentative.md) looked the same, but had another cause.

**Cause** `PushedState` delivered the verdicts of a heavy push before the save that recorded them, so that their results need never be written.

**Fix** That special case is gone. Verdicts are saved with their state. Those of a spilled journal, and any that do not fit the batch, are held until the next save.

**Test** `ExceptionsAtCopiesTest#aReceiptDoesNotSayTentativeOnceItsUpdateWasAcknowledgedAsConfirmed`, the first case, failed before and passes.

**Cost** A hot copy writes every result to its archive, and deletes it when the client's floor has passed. For 100,000 updates that is 6.1 MB, where `ManyVerdictsTest` used to allow 1.2 MB. What it costs a hot actor's throughput was not measured.

**Attacked** The cost could be less, since only the kind and version of a verdict must be saved first, but that would bring back a second path. It is bounded: a result is archived once, or if over 8 KiB stays in the header, which sheds.
`ManyVerdictsTest#largeResultsThatComeAllAtOnce*` sends 100 MB of results to a slow store, and none is lost. It also passed with 240 MB.

**Found by** The reviewers of `675720e5`.
