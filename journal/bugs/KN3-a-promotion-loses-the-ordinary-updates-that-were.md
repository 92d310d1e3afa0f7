# KN3. A promotion loses the ordinary updates that were not yet shipped

**Fixed** as far as can be: nothing is lost unasked. The loss itself is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids).

**Found by** A reading of the project's own records.

**Showed** A promotion loses the confirmed ordinary updates that were not yet shipped: under 0.5 s of them, or all since the links failed. `tern promote` asked nothing if the region was silent, though it might have been confirming behind a cut for hours.

**Cause** An ordinary update is confirmed by its own region alone.

**Fix** Without `--accept-unshipped-loss`, the command makes all its checks, says what may be lost, and changes nothing. A region that others still hear takes `--accept-data-loss`, as before.

To ask only when more than half a second is at stake is not possible. A region that is destroyed at noon, and one that is cut off at noon and destroyed at one, send the others the same messages.

**Why the loss has no fix** The second of those confirms updates for an hour, as a cut-off region is promised to, and they are on no disk outside it. To keep them, it would have to confirm nothing that another region lacks. `@Survives` is that choice.

**Test** `SitesTest#whatARegionConfirmedBehindACutIsNotGivenUpUnasked`. The standby seeds and `./tern promises destroyed` hold the loss to 0.5 s while links are healthy.

**Test of the limit** `SitesTest#aPromotionKeepsWhatWasShippedAndLosesWhatWasConfirmedBehindACut`.
