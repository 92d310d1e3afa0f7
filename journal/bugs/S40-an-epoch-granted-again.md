# S40. A running host took an epoch again from a store that had gone back, and served its old state

**Showed** A store was put back, under a running host that no other region could reach, to a copy from before the host's epoch. The next confirmed read lacked an update that this very host had confirmed.

**Cause** A host knew of a gap only by a commit that came too early. An epoch that the store has never granted is called stale instead, so the host fenced again and opened what it found.

**Fix** A host remembers, for each shard, the last epoch in which it had a write confirmed. No store grants an epoch twice, so one that is no higher stops the region. This needs no other region.

**Test** `StoreGoesBackTest.aHostThatIsGrantedAnEpochInWhichItHasWrittenStopsItsRegionWithNoOthersHelp`, which failed without it.

**Cost** 8 kB for each loop.

**Attacked** By reading only, which found nothing.

**Found by** A reviewer who was trying to break the fix of [K7](K7-disks-that-go-back-together.md).
