# M50. A new coordinator gave away shards whose last owner still had its lease

**Showed** A coordinator lost its store and one node, and later the other. For up to 0.35 s it showed views that lacked updates which its successor had accepted (promise 3).

**Cause** The successor counted the old [leases](M10-two-hosts-serve-one-copy.md) from when it had itself last heard the old coordinator. They rested on a node that had heard it later.

**Fix** A heartbeat says how long leases may last that rest on its sender's having heard another coordinator. The new owners of unheard hosts' shards wait for the longest.

**Test** `TwoCopiesInOneRegionTest#aCoordinatorLosesOneNodeAfterTheOther` and `#aCoordinatorsLastFollowerGoesOverToANodeThatItCannotHear`. Both failed before, and pass.

**Cost** One byte in a heartbeat (wire 4). After a coordinator's pause, its copies wait longer by as much as another node heard it later.

**Attacked** By reading only, which found nothing. `HeartbeatRelayTest` now also demands that a host keeps its shards until it doubts itself.

**Found by** A reviewer who was trying to break the fix of [M10](M10-two-hosts-serve-one-copy.md).
