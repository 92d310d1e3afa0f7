# S1. One address of another region in `store.seeds` made a region delete all its replicas

**Showed** Oregon listed one node of virginia, and restarted with its third node 12 s late. All three nodes deleted `store/shards-0`. A host with no leader of its own was likewise granted a fence by the other region's store.

**Cause** Nothing checked that a dialled node was in the region that its address named. Every region has a `shards-0`, so oregon's nodes followed virginia's leader, and obeyed its plans, which left them out.

**Fix** A welcome to a node names its region, and that node hangs up on any other than it dialled (`ConnectAttempt.requireRegion`), before a message of any protocol is sent. `Holdings` also ignores a plan that puts one of the region's groups on another region's nodes. Since [S5](S5-old-disks-and-a-move.md), a replica is deleted only if its own log shows its removal.

**Test** `TransportTest.aNodeSendsNothingToANodeOfAnotherRegionThanItDialled`, `OtherRegionsStoreIT` and `ForeignPlanTest` each fail without the fix. Rerun on real processes, the first case deleted nothing, and every actor was served once the setting was corrected.

**Cost** Such an address now counts as a node that does not answer, and the log says why. A group most of which has restarted waits for it, until it is taken off the list or declared gone. The welcome uses a text that was empty, so nodes with and without the fix still talk; one that names no region is not checked.

**Attacked** By reading: no dial of a node uses a made-up region, an older node ignores the welcome's text, and a client is told none. Nothing was found.

**Found by** The reviewers of `675720e5`.
