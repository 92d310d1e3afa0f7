# C9002. An outage in a lease's last seconds made a connected player leave

**Fixed.**

**Found by** The bench's check of rooms, in a run of 27,000 sockets on a starved machine: `left` ran for 65 players who had kept their sockets.
With the nodes stopped for most of each second it was 465 of 9,000, and a trace of some of those showed the cause. The first run had no trace.

**Cause** A lease runs out twice, and only a first expiry that was held up earned more time. If the actor lost its store, or was locked by a trade, in the 3 s after that one, its player's return could not be heard.
The second expiry then ran as soon as the actor could, before the next try of the report.

**Fix** A second expiry that is over 0.5 s late is put off as a first one is, by up to 7 s.
So is one whose player its own shard knows to be back, while the report of that is refused or waits. Six such leaves were left after the first part, in a run like the second.

**Cost** While an actor's alarms stay that late, nobody leaves it.

**Test** `PresenceTest#oneWhoIsBackInHisLastSecondsStaysThoughTheInnCannotHearItThen` fails without the first part. The second has no case: a store that is paused in the simulator also holds up the alarm, where a starved one did not.

**Later** A third such run had 23 leaves. In each, a gateway that hardly ran had told no sign of the player's life for 12 s. [Such a gateway now leaves its stalls out](../listening.md), and `StarvedPresenceTest` shows that.
