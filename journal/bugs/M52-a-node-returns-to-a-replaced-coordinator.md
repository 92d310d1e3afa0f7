# M52. A replaced coordinator gets its lease back from a node that missed the new assignment

Open.

**Showed** A coordinator is cut off from its store and both other nodes. These elect a successor. Just then the link between those two fails, and the third node reaches the old coordinator again.
The successor accepts updates for 0.7 s. The old host then shows views without them for over 4 s (promise 3). Nothing confirmed is affected.

**Cause** The successor serves the shards that it has taken under a [lease](M10-two-hosts-serve-one-copy.md) from before that assignment. The third node never got the assignment, so it can back the old one.

**Fix** None has been tried. A shard that is taken from an unheard host should serve no copy until half the nodes are known to have the assignment. The coordinator knows that (`Voters.next`), and would
have to tell the new owners. Hosts must acknowledge an assignment at once, or a failover would take two heartbeats longer.

**Test** `TwoCopiesInOneRegionTest#aNodeReturnsToTheReplacedCoordinator` is expected to fail.
