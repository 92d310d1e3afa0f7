# M52. A replaced coordinator got its lease back from a node that missed the new assignment

**Showed** A coordinator is cut off from its store and both other nodes. These elect a successor. Just then the link between those two fails, and the third node reaches the old coordinator again.
The successor accepts updates for 0.7 s. The old host then shows views without them for over 4 s (promise 3). Nothing confirmed is affected.

**Cause** The successor serves the shards that it has taken under a [lease](M10-two-hosts-serve-one-copy.md) from before that assignment. The third node never got the assignment, so it can back the old one.

**Fix** A shard's new owner serves no copy until its assignment has its `Clearance`: half the voters are known to have it, and the leases that they backed until then are over.
Hosts acknowledge an assignment at once. The coordinator says the rest in its reports, and any host passes it on.

Reading found a sibling. Two of five nodes are most of an assignment of three, and the other three, which never got it, could take their shards.
So `LeaseQuorums` now keeps the nodes of every assignment that has not been cleared, and needs half of each.

**Test** `TwoCopiesInOneRegionTest#aNodeReturnsToTheReplacedCoordinator`, the first case, failed before and passes. `LeaseQuorumsTest` fails if only one group of voters is kept.

**Cost** One more heartbeat and report for each host and assignment. A moved copy waits for that round, which mostly ends while its shard opens, and takes up to 100 ms more through a deputy.
If the coordinator dies within the round, the copy waits for a successor that has the store. A report has one more byte (wire 5). The charter has format 3 (disk 5), and 1 and 2 are read.

**Attacked** By reading only, which found nothing.

**Found by** A reviewer who was trying to break the fix of [M10](M10-two-hosts-serve-one-copy.md).
