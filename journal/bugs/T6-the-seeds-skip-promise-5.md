# T6. The seeds never judged promise 5 while a region's own store was away

**Showed** In 500 seeds, 5,454 tentative calls began while their region's store was slow or away, and none was judged. Of 13,201 that were judged at other times,
474 passed though they were refused.

**Cause** `CutOffRegionServes` judged only regions whose store was well, and took any refusal for overload as service.

**Fix** It now judges calls without a key while only the store is disturbed, if the copy is surely in memory: it has served in the same epoch, and the run evicted nothing.
Overload is an excuse only in seeds that stop runs of code, and for an actor that is sent an update which makes it too large.

**Test** `InvariantTest#aRegionThatRefusesACopyInMemoryWhileOnlyItsStoreIsAway` and `#aHealthyRegionThatPleadsOverloadWithNothingQueued`. Both failed before, and pass.

**Left out** The seeds hold the answers of a [stand-in](M11-no-store-no-cold-copies.md) to promise 3, but do not demand them, since the history does not say where a sequencer was.
They still skip actors of which the region has no confirmed update.

**Found by** The reviewers of `675720e5`.
