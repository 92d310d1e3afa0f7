# KN9. A replaced site shows old views until it hears of its promotion

**A limit** of [the fault model](../../docs/promises.md#what-no-system-avoids). No fix keeps promise 5.

**Found by** A reading of the project's own records.

**Showed** An old site that is started again behind a cut shows its old views, and gives tentative answers that never get a verdict there. It confirms nothing. Once it hears, it stops, and the new site says of those receipts that they were lost.

**Why no fix is possible** Take a region that is cut off, loses power, and starts again. In one run nothing else happens, and promise 5 has it serve tentative calls. In the other, the loss of power was a promotion's fence.
It has the same disks and hears the same in both. Only a fence that keeps the machines off, or a cut that heals, tells them apart.

**Tried** A shard that had restarted refused the calls of copies too, until another region had answered it. The marked case then passed, and `StoreGoesBackTest#aRegionThatRestartsWhileCutOffServesTentativelyAndConfirmsNothing` failed. Those are the two runs above, so it was undone.

**Test** `SitesTest#anOldSiteBehindACutAnswersOnlyTentativelyAndStopsOnceItHears`. The standby seeds excuse such views only until every host of the old site has a topology that replaces it.
