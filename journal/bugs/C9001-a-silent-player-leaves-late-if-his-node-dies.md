# C9001. A silent player leaves late if his node dies before it has noticed

**Fixed.** No release had it.

**Found by** The seeds of rooms.

**Showed** A client falls silent, and its node dies in the next 8 s. `left` then ran 12 s after the node's last renewal, which is up to 20 s after the silence. It should be 12. It still runs once, and nobody leaves early.

**Cause** A regression of [leases](../watch-leases.md). A host knows only when a gateway last renewed, and no longer when each of its players last answered a ping.

**Fix** A renewal tells the longest silence of its players, and names each who is late for his ping (`Silences`). The host alone judges who has gone, so the gateway's timer for each player went.
Closing a socket is no longer a sign of life either, which had the same effect when a node stopped.

A live player must still have 7 s to come back, so what the host knows of him may be at most 5 s old. Hence a ping every 3.5 s, where it was 4, and a renewal every second while a lease has pinged players.
To report only the late ones, as was first proposed, would have left about 3 s of the 8.

**Cost** Two small messages a second between a gateway's loop and a host's, where it was two in 2.5 s.

**Test** `PresenceTest#orThoughHisGatewayDiesThen`, which was marked as failing, and `#whenAGatewayGoesOnlyThoseWhoHadAnsweredHaveSevenSecondsMore`. `RoomAudit` counts from the end of every visit again.

**Not covered** If the actor is abroad and the host of its shard in the player's region fails too, the 12 s count from that failure, as the manual says of a failover.
