# G61. A second directory on old disks runs until its region is stopped

**Open.** It is what is left of [G60](G60-old-disks-run-a-second-directory.md).

**Shows** While the region that went back still runs, the others are refused new plain names now and then, or all the time. Their callers take the old leader for the true one, and a node that is a member of both goes back and forth between them.
In most timings the true replicas then hear of the other history through that node, and wait for an operator even after the region is stopped. Their status asks for a newer disk, or a restore.

By reading, a name can still be granted twice if the disks are from the few seconds after the last region joined and before it was given its replica, since their topology lacks no region.
The region that went back also trusts its old directory, until [it hears from another](S43-the-witness-is-not-heard.md).

**Cause** Nothing tells the old members to stop, and a caller cannot tell the two leaders apart before it has asked one.

**Fix** Not tried. The replicas of the directory could stop with the store of their region, once that is known to have gone back.

**Test** `OldDirectoryTest.theOthersCanClaimNamesWhileThatRegionRuns` and `andOnceItIsStopped` are expected to fail.
