# KN10. Moving shards between store groups forked a shard

**Partly fixed.**

It was [S5](S5-old-disks-and-a-move.md), and no shard had moved.

**Found by** The simulator's seeds.

**Showed** In growth seed 1076, group 0 moved onto three new nodes, and the three founders then started on old disks with an empty `store.seeds`. They elected a second leader.
On real nodes the witnesses stopped those founders, whose evidence then stopped the sound nodes too.

**Fix** The members that replace founders keep telling them so, a machine remembers its retired replica, and evidence names the store that it is about. [Remedies](../remedies.md) has the options.

At first only founders were told. Each node now keeps every address that it saw leave any group, in the file `store/retired`, and a new node takes over its neighbours' lists. All of those are told.
The list first kept only 32, since a dead address is dialled about three times a second by each member of group 0. But only nodes that held a replica are on it, each address once, so the bound saved little and left a fork.

**Left** Nodes that retired before disk format 8 were recorded nowhere, so they are told only if they are founders. No fix is left to try.

**Test** `RetiredFoundersTest`, and `RollbackStateTest#evidenceStopsOnlyAHostWhoseStoreHasThatColdStart`.
