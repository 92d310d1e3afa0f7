# C9002. An outage in a lease's last seconds made a connected player leave

**Fixed.**

**Found by** The bench's check of rooms, in a run of 27,000 sockets on a starved machine: `left` ran for 65 players who had kept their sockets.
With the nodes stopped for most of each second it was 465 of 9,000, and a trace of some of those showed the cause. The first run had no trace.

**Cause** A lease runs out twice, and only a first expiry that was held up earned more time. If the actor lost its store, or was locked by a trade, in the 3 s after that one, its player's return could not be heard.
The second expiry then ran as soon as the actor could, before the next try of the report.

**Fix** A second expiry that is over 0.5 s late is put off as a first one is, by up to 7 s.

**Cost** While an actor's alarms stay that late, nobody leaves it.

**Test** `PresenceTest#oneWhoIsBackInHisLastSecondsStaysThoughTheInnCannotHearItThen`
