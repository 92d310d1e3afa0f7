# S190. A region of two nodes confirms nothing once they have restarted in turn, while another region is out of reach

**Shows** A region of two nodes is cut off. One node is stopped and started, and the region's own actors still confirm. After the same for the other, all are refused: "this region has restarted, or its nodes have lost touch".
That lasts until the cut heals. With three nodes it did not happen. Nothing is lost and no answer is wrong, but [the promises](../../docs/promises.md#what-is-not-promised) say that restarting in turn is no restart.

**Found by** a tester, on real processes.

**Cause** Two nodes that keep their own store have no majority of it while one is down. In the simulator that is what matters: two hosts may each be down for 6 s if the store stays, but not for 3 s if it is away with them.
The rest is by reading. The host that is left has neither its peer nor the store, so it doubts its word, and [calls the roll](S72-two-sleepers-vouched-for-each-other.md). The run that would have to answer has ended, so the doubt stays.
The shards that it has open go on confirming. When it restarts too, nobody vouches for them. So this is the last row of [S74](S74-a-restart-waits-for-every-region.md), reached by an orderly restart.

**Why it stays** A host that hears neither its peer nor the store cannot tell these apart:

1. The peer was down, and the store with it.
2. The peer restarted, reached the store and the other regions, handed an actor over and died. The store then went back.

In both it next meets a new run of its peer, which knows nothing, and a store that has all that it has seen itself. To confirm is right in the first, and lets an actor live twice in the second, as in [S110](S110-most-hosts-without-the-store.md).
It would not do to excuse a peer that said goodbye, since the second case begins with the same goodbye. So the region waits.

**Left to try** That is no proof for every layout. If the host's own process keeps a replica without which a group cannot commit, that replica could rule the second case out. It would have to speak for each group, through moves of replicas too. No fix has been tried.

**Meanwhile** Run three nodes or more. Otherwise mend the links, or give `tern vouch`.

**Test** `AbsentRegionTest#andTheStoreIsAwayWithEach` is expected to fail. `#twoNodesRestartSlowlyInTurn` is the same with the store left up, and passes.
