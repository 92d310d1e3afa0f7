# T6. The seeds never judge promise 5 while a region's own store is away

**Shows** In 500 seeds, 5,454 tentative calls began while their region's store was slow or away, and none was judged. Of 13,201 that were judged at other times,
474 passed though they were refused.

**Cause** `CutOffRegionServes` judges only regions whose store is well, takes any refusal for overload as service, and skips actors of which the region has no
confirmed update.

**Fix** Not tried yet. Judge calls to copies in memory when only the store is disturbed, and excuse overload only in seeds that deal stops or starvation. To
judge the other copies takes the fix of [M11](M11-no-store-no-cold-copies.md).

**Test** `InvariantTest#aRegionThatRefusesACopyInMemoryWhileOnlyItsStoreIsAway` and `#aHealthyRegionThatPleadsOverloadWithNothingQueued` are expected to fail.
No case shows the skipped actors.
