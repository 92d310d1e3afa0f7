# C9001. A silent player leaves late if his node dies before it has noticed

**Open.**

**Found by** The seeds of rooms.

**Showed** A client falls silent, and its node dies in the next 8 s. `left` then runs 12 s after the node's last renewal, which is up to 20 s after the silence. It should be 12. It still runs once, and nobody leaves early.

**Cause** A regression of [leases](../watch-leases.md). A host knows only when a gateway last renewed, and no longer when each of its players last answered a ping.

**A fix to try** Reporting a ping that has gone unanswered for a second would leave about 3 s of the 8. To be exact, a renewal must tell each player's last sign of life, as by the round of pings that he is in.

**Test** `PresenceTest#orThoughHisGatewayDiesThen` is marked as expected to fail. `RoomAudit` excuses just this case; take that out with the fix.
