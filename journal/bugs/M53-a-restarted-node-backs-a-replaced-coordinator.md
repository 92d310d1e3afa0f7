# M53. A restarted node gave a replaced coordinator its lease back

**Showed** A coordinator was cut off and replaced. Another node then restarted, and reached only that one, which went on to show views that lacked what its successor had accepted (promise 3).

**Cause** A [lease](M10-two-hosts-serve-one-copy.md) counted nodes by their addresses. A node keeps no assignment on its disk, so the restarted one had forgotten that there was a later one.

**Fix** Only the very hosts that the coordinator's assignment names can back it. A restarted node becomes one through the store. Winning an election no longer gives a lease, since a canvass does not say which run answered it.

**Test** `TwoCopiesInOneRegionTest#aNodeRestartsAndFindsOnlyTheReplacedCoordinator`. It failed before, and passes.

**Cost** While the store is away, a restarted node counts as missing. If half the nodes are missing so, the rest refuse their copies until the store is back. A new coordinator has its lease one round of heartbeats later,
and so may the nodes of a region that is slow to restart.

**Attacked** By reading only, which found nothing.

**Found by** A reviewer who was trying to break the fix of [M10](M10-two-hosts-serve-one-copy.md).
