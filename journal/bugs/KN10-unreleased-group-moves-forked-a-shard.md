# KN10. Moving shards between store groups forked a shard

**Partly fixed.** [A fix is left to try](../replaced-tests.md#is-a-fix-left-to-try).

It was [S5](S5-old-disks-and-a-move.md), and no shard had moved.

**Found by** The simulator's seeds.

**Showed** In growth seed 1076, group 0 moved onto three new nodes, and the three founders then started on old disks with an empty `store.seeds`. They elected a second leader.
On real nodes the witnesses stopped those founders, whose evidence then stopped the sound nodes too.

**Fix** The members that replace founders keep telling them so, a machine remembers its retired replica, and evidence names the store that it is about. [Remedies](../remedies.md) has the options.

**Test** `RetiredFoundersTest`, and `RollbackStateTest#evidenceStopsOnlyAHostWhoseStoreHasThatColdStart`.
