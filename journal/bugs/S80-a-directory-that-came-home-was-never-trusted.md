# S80. A region whose replica of the directory had moved away was refused new plain names for good

Partly fixed. It came with the fix of [G61](G61-a-second-directory-runs-on.md).

**Showed** By reading, and then in the store's simulator. In a cluster of two regions, the second drained its only node, so the directory went back to the first, which had once restarted.
When the node was back, it got no replica and every claim was refused, in 6 timings of 10. Disks that fail on all of a region's nodes would do the same.

**Cause** The region took the directory for one on old disks, and offered it no node. But plans come only in answer to offers, so it never heard that its replica had been moved.

**Fix** A leader that has itself held a commit among several regions, since it opened, is on no disk from before that. It says so, as a founder does.

**Test** `DirectorySpreadTest#aRegionWhoseOnlyNodeWasDrainedClaimsNamesOnceThatIsBack` failed before, and passes. So does `OldDirectoryTest`, unchanged.

**Cost** None. A flag of `Status` is set more often.

**Left** If the region is cut off in the second of that move, and the first restarts before it is back, it is refused as before: `#alsoIfItMissedTheMoveAndTheOtherRegionHasRestartedSince` is expected to fail.
Its old replica could compare the two logs, but that comparison is fooled in the cases that G61's page lists, and would then let a name be granted twice. So it was not used.

**Attacked** By reading. A replica that took part in a spread still refuses an old directory's messages, even if its disk is emptied while it runs.
The flag does not say which spread it saw, and a disk can set it. So if a directory came home and spread again, a replica from the first spread that leads old disks from between the two would be trusted.
A founder that missed a spread is trusted likewise. Neither was run.
