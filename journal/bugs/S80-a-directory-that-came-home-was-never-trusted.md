# S80. A region whose replica of the directory had moved away was refused new plain names for good

Fixed. It came with the fix of [G61](G61-a-second-directory-runs-on.md).

**Showed** By reading, and then in the store's simulator. In a cluster of two regions, the second drained its only node, so the directory went back to the first, which had once restarted.
When the node was back, it got no replica and every claim was refused, in 6 timings of 10. Disks that fail on all of a region's nodes would do the same.

**Cause** The region took the directory for one on old disks, and offered it no node. But plans come only in answer to offers, so it never heard that its replica had been moved.

**Fix** The directory records in its own tables an index at which its members were in several regions, before it tells any region of them. A region always offers its nodes, with the last such index that it was told.
A directory that is all in one region ignores an offer whose index is beyond its record. The true one has every such record, and old disks lack the later ones.

A first fix trusted a leader that had itself seen a spread since it opened. That was forgotten at a restart, did not say which spread it was, and trusted [a founder that had missed one](G61-a-second-directory-runs-on.md). It is gone.

A region that is leaving has no member either, and was refused likewise once the other had restarted. It now trusts a directory whose topology has no other active region.

**Test** In `DirectorySpreadTest`, `aRegionWhoseOnlyNodeWasDrainedClaimsNamesOnceThatIsBack`, `alsoIfItMissedTheMoveAndTheOtherRegionHasRestartedSince` and `aRegionThatIsLeavingClaimsNamesThoughTheOtherHasRestarted` failed before, and pass.

**Cost** One more entry in the directory after each election or change of members, in a cluster of several regions. Wire format 5 has an index in each offer, and disk format 5 the new kind of entry.

**Attacked on real processes** In one run under load, the directory spread to a second region, came home as that left while a node was down, had all its nodes restarted, and spread again. After each step that was checked, a new name was granted once and served at every node.
The drain of a region's only node was only read.

**Found by** A reviewer who was trying to break the fix of [G61](G61-a-second-directory-runs-on.md).
