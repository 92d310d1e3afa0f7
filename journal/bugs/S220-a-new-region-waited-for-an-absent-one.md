# S220. A region of several store groups that joined while another was away refused most of its actors

**Showed** In the simulator, a region of three nodes and three groups joined while one of three others was cut off. It refused actors of some groups until that region was back: "this region has restarted". A region of one group served.

**Found by** a reviewer of [cold starts](../cold-start.md), by reading. It was in no release.

**Cause** A founder's word was given for the cold starts that its own shards waited on. Each group has its own id, and the founder holds shards of only some groups.
The simulated store gave all its groups one id, so no test could show it.

**Fix** A founder's word names no id. It covers the shards that have never been trusted, so it still covers no later cold start. Each simulated group now has its own id.

**Test** `JoinWhileOneIsAwayTest`. Its three shapes with several groups failed before the fix. It was not tried on real processes, since a local cluster has one group.
