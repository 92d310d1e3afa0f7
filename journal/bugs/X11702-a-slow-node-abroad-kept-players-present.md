# X11702. A slow node in another region kept players present

**Fixed.**

**Found by** a test of the changed presence rules from outside.

**Showed** A player closed her socket at the actor's own node, which answered promptly. A node of another region, with one unrelated watcher, paused for 1.8 s in every 6. She left after 106 s, where 12 s are promised.

**Cause** For two minutes after a shard opened, all its leases [waited for any node that was behind](../listening.md). That is needed only for those whose watchers an earlier owner knew.

**Fix** In those two minutes `PresenceHolds` notes the leases that begin with a `joined` under this owner. They wait only for the host's own stalls, as all do later.

**Cost** A player who was present before the shard moved may still leave up to two minutes late while some node is behind. His goodbye does not end that wait: he may have a second device at the slow node.

**Test** `StarvedPresenceTest#oneGatewayThatStaysSlowDelaysNobodyElsesLeave`, which now also runs on a new shard. `aShardsNewOwnerWaitsForASecondDeviceWhoseGatewayIsBehind` covers the wait that stays.
