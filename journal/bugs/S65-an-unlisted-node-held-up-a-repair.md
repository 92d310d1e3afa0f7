# S65. A node that nobody listed kept a dead member from being replaced

**Showed** By reading, and then in the simulator. In a cluster of one region a member died, while one node ran that was not in `store.seeds`, and a spare that was. The group and the directory stayed on two members.

**Cause** Since the fix of [S5](S5-old-disks-and-a-move.md), a leader there refuses to move a replica onto a node that it does not list. The planners did not know that. They chose such a node, and kept to it for as long as it ran.

**Fix** The region's planner prefers listed nodes, and offers the directory no other while one is spare. A move onto another is planned afresh each round, so `/readyz` still says what to list, and a repair takes its place.

**Test** `ListedNodesTest.aDeadMemberIsReplacedByAListedSpareThoughAnUnlistedNodeRuns` failed in 10 of 10 timings without the fix, and passes with it.

**Cost** A listed spare is taken even if an unlisted one is in a better zone. The planner goes by its own node's list, so keep the lists alike.

**Attacked** By reading: a plan onto an unlisted node is dropped each round, but still counts as a move within it, so tidying and the spreading of leaders can wait until that node is listed. Repairs do not. Clusters of several regions plan as before.

**Found by** A reviewer who was trying to break a neighbouring fix.
