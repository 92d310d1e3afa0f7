# S901. With one node down, a disk that is full for a few seconds stops the region until that node is back

**Fixed.**

**Found by** A test of the store from outside. The cause is from reading.

**Class** crash or hang.

**Promise** storage.md, "When the disk works again, a replica that is still a member catches up by itself"; runbooks.md (TernDiskFailing), "Grow the volume or mend the disk, and the node carries on by itself" (P.confirm.19).

**Takes** two ordinary faults. virginia-3 is down. virginia-2's disk is full for about 5 s, and then has room. No process restarts.

**Expected** the region confirms again once there is room.

**Got** every update is refused for the 30 s tried, and `shards-0 is ASKING: waiting for` the dead node. `tern status` says "After a restart", and still "No space left on device". Starting the dead node ended it at once.

**Cause** a failed write reopens the replica, which passes the guard again. `group/RunWitnesses.java` forbids a reopened replica to use its record, though the process knows how far it went.

**Fix** A replica that reopens goes by [its own record](../last-run.md), unless it has had to take a new number. Any majority that answers will do, so both survivors may have full disks at once.
A member that has reopened is still a witness for one that restarts. The record stays warm through a reopening, and no longer takes in a mark that a leader with a full disk may never write.

**Cost** With one node down, a replica that finds damage is now filled from the one other copy, as it was after a kill.

**Test** In `AbsentMemberTest`, `theTwoGoOnOnceTheirFullDisksHaveRoom` and `aMemberRestartsWhileItsPartnersDiskIsFull`. `noOrderOfStopsFullDisksAndMovesLetsAnOldDiskLoseAWrite` guards the other side.
