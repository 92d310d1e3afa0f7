# S123. A loss was accepted while the only other region was leaving

Partly fixed. It still is at a node that has restarted since, and so knows of no topology.

**Showed** Actors moved to oregon, two of virginia's disks were lost, and oregon began to leave. `tern accept-loss` was granted. While oregon was paused, virginia confirmed a second history for 18 of 24 actors.

**Found by** A tester, by reading, and another on real processes.

**Cause** The command is refused in a cluster of several regions, but it counted them by the directory's members. A region loses its member as soon as it begins to leave.

**Fix** It is also refused if the topology that the node knows has another region that is not gone.

**Test** `EmptyDisksIT.norWhileThatRegionIsLeavingAndHasNoReplicaOfTheDirectory`.

**Left** A node that has restarted learns the topology from its store, its neighbours or another region. If none of them answers, it goes by the members alone. `evenIfEveryNodeHasRestartedSince` is expected to fail.
The surviving disk of the directory has the topology, and could be read before its replica serves. That has not been tried.

**Cost** None.
