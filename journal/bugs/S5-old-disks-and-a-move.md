# S5. Disks from before a move went on without the node that the group moved to, and deleted its replica

**Showed** C was replaced by N. Later A and B came back on copies from before that, C returned, and N started 2 s late. The three went on, and N deleted the last copy of their writes. `accept-loss` likewise went on from C while N was only down, and a member that was declared gone could lead a second group with N.

**Cause** Only disks that named fewer than three members asked the listed nodes. A replica was deleted on any plan that left its node out.

**Fix** In part. Whenever a majority has restarted, it hears from every node in `store.seeds` that has not denied having the group, and from the members in any neighbour's newer layout. A replica is deleted only if its own log shows the group on other nodes; otherwise it goes to `GROUP.kept/`.

Members tell each other whom they list, so one member's list is enough. And in a cluster of several regions, a group that goes on without N is [behind its marks](../witnesses.md), and its region stops.

**Still open, in a cluster of one region:** if none of the old members lists N, and no neighbour knows of it, they still go on without it. N's replica is then kept, but the group does not use it.
While N is down, nothing that runs holds a trace of the move, so this looks just like a power cut before it. Refusing a move onto a node that is not listed would leave a trace, unless the configuration goes back with the disk.
That was weighed and not built: a region with the default, empty list would then never replace a dead replica, which risks more than two old disks do.

**Test** Four cases of `SilentLossesTest` fail without the fix and pass with it: `twoOldDisksAndAReplacedMember…`, `thatNodesReplicaIsNotDeleted`, `anAcceptedLossDoesNotGoOn…` and `aMemberThatWasDeclaredGone…`. `theyAllWaitForItThoughOnlyOneOfThemListsIt` failed in 10 of 10 timings without the sharing of lists. `theyWaitForItThoughNoConfigurationNamesIt` is marked, for what is left.

**Cost** After most of a group restarts, a dead node that is still in `store.seeds` must be taken off every member's list or declared gone, even if it is no member. The simulator's operator now takes retired nodes off the list. A replaced node that returns, and a failing disk that is relieved, keep their replicas and raise `TernDataKept`, so only an operator frees that space. So did some node in 155 of 1,500 runs that moved replicas during storms.

**Attacked** The wait for `store.seeds` had brought two hangs, which were shown by tests and mended: [S21](S21-seed-under-another-name.md) and [S22](S22-wait-for-a-spare-that-runs.md). The status named a dead seed, but not the list that it is on; now it does, and `ListedNodesTest` takes both ways out. What is kept and what is deleted was checked by reading.
