# G4. A node that starts without its store keeps its shards

**Showed** One of three nodes comes back, and cannot reach PostgreSQL. A third of the region's updates fail from then on, though the other two are well. With
that node dead, none fails.

**Cause** A host reports a stall only of its commits and checks. One that never got a fence through has sent neither, so it is never benched.

**Fix** A shard that has been wanted and unfenced for 2.5 s counts as stalled, as a commit does. The coordinator then benches its host, if the store is well for the others.

**Test** `StuckShardsTest.aNodeThatStartsWithoutItsStoreLosesItsShardsLikeOneThatLosesItLater`, which failed before the fix and now passes. The case with real processes and PostgreSQL was not run again.

**Cost** A node so starved that it takes 2.5 s to fence may be benched for a while. A shard whose first reads fail needs nothing new, since it then waits for a commit.

**Attacked** In the simulator, the node was given shards again whenever its bench ended: [L42](L42-a-node-without-its-store-is-given-shards-again.md). By reading, no shard is left without a host, since benched hosts count when there is no other.

**Found by** The reviewers of `675720e5`.
