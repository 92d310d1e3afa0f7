# M40. A copy that had been cut off called itself current on hearing that its sequencer had moved

**Showed** The `regions` scenario of [the check of the promises](../promise-runs.md) broke R36 in 5 of 189 views. A region left while it was cut off. For 0.2 s after
healing, another showed views that were 6 s old, with no `staleMs`.

**Cause** A copy is in doubt after an outage of the link to its sequencer's region. Once it heard of the move, it judged by the link to the heir, which had never been down.
It came to light with the fix of [M12](M12-a-leaving-region-refuses-updates.md), since when such a region goes on confirming its own updates.

**Fix** A copy that is stale when it hears of a move stays in doubt until a push answers it. One that has not heard counts the outages of the region that left, too.

**Test** `StoreAwayTest#aCopyThatWasCutOffIsNotCurrentForHearingThatItsSequencerHasMoved`. It failed before, and passes.

**Cost** None.

**Attacked** By reading, which found nothing here, and a sibling in [M51](M51-a-late-state-is-called-current.md).

**Found by** The tester who ran the check of the promises.
