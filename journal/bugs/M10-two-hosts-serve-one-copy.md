# M10. Two hosts of one region served the same copy

**Showed** Two of three nodes lost the third and the store, and the third took over. For as long as that lasted, the old host showed views that lacked updates
which its region had accepted. If only its heartbeats to the coordinator were lost, it showed one such view.

**Cause** To serve without the store took a majority of the hosts, but to take over took only the store and a wait. And any peer's report counted as being in
touch, though the coordinator might not hear this host, or be heard by the rest.

**Fix** Three rules.

- A host answers only under a lease, counted from when it sent a heartbeat that was answered. The coordinator's own counts from when it said what most nodes
  have since echoed. Neither hearsay nor the store gives one.
- An assignment says how long the leases of those it takes shards from may last, and their new owners wait so long. That covers a host dropped on a broken connection, and a benched one.
- The charter keeps the nodes that could still be a majority (`LeaseQuorums`). An assignment made without half of them says so, and under it no copy answers.

We weighed the other choice, that a majority without its store falls silent when a node is missing. That would break promise 5 with the default store, and fail against a node that it has never heard of.

**Test** `TwoCopiesInOneRegionTest`: the two first cases failed before, and pass. Three more there, and `StaleLeaseHoldersTest`, were written with the fix.
`HeartbeatRelayTest` demanded that all of a cut-off group doubt themselves before any is replaced; it now demands that of each host before it is itself replaced.

**Cost** After a kill, the dead node's copies wait up to 950 ms, where they waited about 100. A region that loses most of its nodes at once but keeps its store, as with PostgreSQL, refuses
its copies until half are back or replaced under their names. A coordinator that hears only the store refuses too. Heartbeats, reports and assignments changed (wire 4). The charter has format 2, and format 1 is read.

**Attacked** Staggered cuts, a node that changes sides, and a restart each had a replaced host serve: [M50](M50-a-successor-misjudges-the-last-lease.md) and
[M53](M53-a-restarted-node-backs-a-replaced-coordinator.md) are mended, and so is [M52](M52-a-node-returns-to-a-replaced-coordinator.md). Reading found no way through a pause.
By reasoning, the refusal after most nodes are lost is needed: the store fences commits, and a majority that is cut off from it answers without any.
`HeartbeatRelayTest`'s old demand is missed by up to 20 ms, by hosts that are still members. It now also demands that all doubt themselves within one lease of the cut.

**Found by** The reviewers of `675720e5`.

**Test of what is left** `TwoCopiesInOneRegionTest#aNodeThatIsLeftAloneWithItsStoreServesCopies` is marked as expected to fail.
