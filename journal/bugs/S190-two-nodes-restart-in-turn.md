# S190. A region of two nodes confirmed nothing once they had restarted in turn, while another region was out of reach

**Showed** A region of two nodes is cut off. One node is stopped and started, and the region's own actors still confirm. After the same for the other, all are refused: "this region has restarted, or its nodes have lost touch".
That lasts until the cut heals. With three nodes it did not happen. Nothing is lost and no answer is wrong, but [the promises](../../docs/promises.md#what-is-not-promised) say that restarting in turn is no restart.

**Found by** a tester, on real processes.

**Cause** Two nodes that keep their own store have no majority of it while one is down. In the simulator that is what matters: two hosts may each be down for 6 s if the store stays, but not for 3 s if it is away with them.
The rest is by reading. The host that is left has neither its peer nor the store, so it doubts its word, and [calls the roll](S72-two-sleepers-vouched-for-each-other.md). The run that would have to answer has ended, so the doubt stays.
The shards that it has open go on confirming. When it restarts too, nobody vouches for them.

**Fix** A host that hears neither its peer nor the store cannot tell whether the store went back meanwhile, but the replica in its own process can: a group of two commits nothing without it.
So hosts no longer guess. The store says when it has had a [cold start](../cold-start.md), and two restarts in turn are none.

**Test** `AbsentRegionTest#andTheStoreIsAwayWithEach` failed before, and passes. `ColdStartTest#restartsInTurnAreNone` shows the same of a real group of two.
