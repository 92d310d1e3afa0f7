# S692. An erasure stalled if a new leader cut a replica's log back

**Fixed.** No release had it.

**Showed** By reading. A replica begins the fresh segment of [a purge](../erasure.md), and a new leader replaces the entries from before its start. On a quiet group, it is then "replacing its log" until the next snapshots fall due by themselves.

**Cause** The next segment began before the index from which files were fresh, so it had to go too. But snapshots were asked for only up to that index.

**Fix** A cut takes that index back with it.

**Test** `SegmentLogTest#aPurgeEndsThoughANewLeaderCutsTheLogBackBeyondItsFreshFile`.
