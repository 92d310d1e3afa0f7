# F3. In a grown store, a witness's batches could crowd out its neighbours' journals

**Fixed.** It cost time, and no data.

**Found by** A review of the design, by reading.

**Showed** Only in a test of the class. The batches that a witness holds filled the whole budget which they share with mirrored journals. A host that mirrors to it would then have its tentative answers wait for the store.

**Cause** Growth adds no witnesses, so five hosts are sent the small commits of all the groups that came from theirs. They took batches until the budget was exceeded.

**Fix** A witness takes batches only while under half of that budget is used. Any other commit tells it the marks afterwards, which takes no room.

**Why the groups still share them** A shard keeps the witnesses of its founding group, so that they hold its marks whichever group goes back. That is as safe as before the growth: of five, one at least has neither the host nor one of three replicas.
Witnesses for each of the sixteen groups that a store may come to would do too, but each commit of a young store would then go to sixteen of them. What the five receive in a large region was not measured.

**Cost** A witness that is that full adds a round trip within the region to a commit, and sooner than it did.

**Test** `HeldBatchesTest`, and `MovedShardWitnessTest#aGrownStoreHasAWitnessForEveryGroup`.
