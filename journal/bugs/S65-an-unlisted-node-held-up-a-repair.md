# S65. A node that nobody listed kept a dead member from being replaced

**Fixed.**

**Showed** By reading, and then in the simulator. In a cluster of one region a member died, while one node ran that was not in `store.seeds`, and a spare that was. The group and the directory stayed on two members.

**Cause** Since the fix of [S5](S5-old-disks-and-a-move.md), a leader there refuses to move a replica onto a node that it does not list. The planners did not know that. They chose such a node, and kept to it for as long as it ran.

**Fix** The region's planner prefers listed nodes, and offers the directory no other while one is spare. A move onto another is planned afresh each round, so `/readyz` still says what to list, and a repair takes its place.
Such a move at first held up tidying and the spreading of leaders too. It is now planned only once those have nothing left to do.

**Test** `ListedNodesTest.aDeadMemberIsReplacedByAListedSpareThoughAnUnlistedNodeRuns` failed in 10 of 10 timings without the fix, and passes with it. So do the two cases of `RegionPlannerTest` that have an unlisted node.

**Cost** A listed spare is taken even if an unlisted one is in a better zone. The planner goes by its own node's list, so keep the lists alike.

**Found by** A reviewer who was trying to break a neighbouring fix.
