# S5. Disks from before a move went on without the node that the group moved to, and deleted its replica

**Fixed** while a node that came since can be reached, or the machines have not rebooted: see [KN10](KN10-unreleased-group-moves-forked-a-shard.md). The rest is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids).

**Showed** C was replaced by N. Later A and B came back on copies from before that, C returned, and N started 2 s late. The three went on, and N deleted the last copy of their writes. `accept-loss` likewise went on from C while N was only down, and a member that was declared gone could lead a second group with N.

**Cause** Only disks that named fewer than three members asked the listed nodes. A replica was deleted on any plan that left its node out.

**Fix** In part. Whenever a majority has restarted, it hears from every node in `store.seeds` that has not denied having the group, and from the members in any neighbour's newer layout. A replica is deleted only if its own log shows the group on other nodes; otherwise it goes to `GROUP.kept/`.

Members tell each other whom they list, so one member's list is enough. And in a cluster of several regions, a group that goes on without N is [behind its marks](../witnesses.md), and its region stops.

In a cluster of one region, **a group moves only onto a node that its leader lists** (`MoveCheck`), and the founders stand for an empty list. So every move leaves a trace outside the disks. And [copies of the files](S7-old-disk-beside-a-bad-one.md) count as empty disks, so two of them wait whatever is listed.

**What no design can mend, in a cluster of one region:** snapshots of whole machines, whose `store.seeds` go back with their disks, while N is down and no neighbour knows of it.
A, B and C are then just as they were after a power cut before N was added, bit for bit, and hear the same messages. Whatever waits here waits for ever after every power cut. N's replica is kept, but the group does not use it.

**Test** Four cases of `SilentLossesTest` fail without the fix and pass with it: `twoOldDisksAndAReplacedMember…`, `thatNodesReplicaIsNotDeleted`, `anAcceptedLossDoesNotGoOn…` and `aMemberThatWasDeclaredGone…`. `theyAllWaitForItThoughOnlyOneOfThemListsIt` failed in 10 of 10 timings without the sharing of lists. `noGroupMovesOntoANodeThatIsNotListed` and `twoCopiesOfTheFilesWait…` fail without their parts. `theyGoOnWithoutItIfNoConfigurationNamesIt` puts the lists back too, and shows what is left.

**Cost** In a cluster of one region, a node that is no founder gets no replica, not even a dead member's, until the members list it; `/readyz` says so. With an empty list, a group that restarts waits for spare founders too. After most of a group restarts, a dead node that is still in `store.seeds` must be taken off every member's list or declared gone, even if it is no member. The simulator's operator now takes retired nodes off the list. A replaced node that returns, and a failing disk that is relieved, keep their replicas and raise `TernDataKept`, so only an operator frees that space. So did some node in 155 of 1,500 runs that moved replicas during storms.

**Attacked** The wait for `store.seeds` had brought two hangs, which were shown by tests and mended: [S21](S21-seed-under-another-name.md) and [S22](S22-wait-for-a-spare-that-runs.md). The status named a dead seed, but not the list that it is on; now it does, and `ListedNodesTest` takes both ways out. What is kept and what is deleted was checked by reading.

`MoveCheck` had brought [a dead member that was not replaced](S65-an-unlisted-node-held-up-a-repair.md), which is mended. `tern up` lists every node, and the Kubernetes manifests have only founders. The argument about whole machines holds, by reading.
The simulator had also begun to list newcomers at a restart in clusters of several regions, which need no such list; it leaves them out again, which showed [S66](S66-one-loss-was-counted-twice.md). The spares that `RegionStoreIT` and `DiskFaultsIT` now list are what the fix demands, and their assertions are unchanged.

**Found by** The reviewers of `675720e5`.
