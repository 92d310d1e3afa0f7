# S11. Reads kept going to a replica whose disk hung, while two sound ones were idle

**Showed** Each read of the host in that process waited 5 s and failed, 117 times in ten simulated minutes.

**Cause** A read that timed out marked nothing. The node answers probes from memory, so it still ranked first.

**Fix** A replica that has left a read unanswered ranks behind those that answer, for a minute (`ReplicaLiveness.leftAReadUnanswered`). That `/readyz` did not report disks that hang was [K49](K49-ready-with-hung-disks.md).

**Test** `HungReplicaReadsTest`, the case that showed it, fails without the fix. Its replicas are stubs; no real disk was made to hang.

**Cost** While the disk hangs, the reads of 5 s in each 65 still go to it first, and fail. After one slow read, a host reads from a neighbour for a minute.

**Attacked** By reading: all replicas marked at once, and a region that is cut off while its own replica of the directory is marked, which still ranks before silent ones. Nothing was found.

**Found by** The reviewers of `675720e5`.
