# KN10. Moving shards between store groups forked a shard

**Partly fixed.**

It was [S5](S5-old-disks-and-a-move.md), and no shard had moved.

**Found by** The simulator's seeds.

**Showed** In growth seed 1076, group 0 moved onto three new nodes, and the three founders then started on old disks with an empty `store.seeds`. They elected a second leader.
On real nodes the witnesses stopped those founders, whose evidence then stopped the sound nodes too.

**Fix** The members that replace founders keep telling them so, a machine remembers its retired replica, and evidence names the store that it is about. [Remedies](../remedies.md) has the options.

At first only founders were told. Each node now keeps the last 32 nodes that it saw leave any group, in the file `store/retired`, and a new node takes over its neighbours' lists. All of those are told.

**Left** Nodes that retired before disk format 8, or before the last 32, are told only if they are founders.

**Test** `RetiredFoundersTest`, and `RollbackStateTest#evidenceStopsOnlyAHostWhoseStoreHasThatColdStart`.
