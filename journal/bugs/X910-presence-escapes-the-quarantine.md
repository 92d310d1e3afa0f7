# X910. A player's presence watches escape the quarantine: he causes stops without end, and the ban keeps the honest players out

**Open.** No fix has been tried.

**Found by** A test of limits and tokens from outside. The cause is from reading.

**Class** one player spoils it for others (hang of an actor's presence, stalls of its loop).

**Promise** operating/quarantine.md: "a player whose own call is stopped bans only himself"; 3 stops by one player ban that caller; "Three stops of a player's watches of one query ... close that method to him".

**Takes** a `joined` update that an argument can make run too long. One socket sends `watch`, and `unwatch` 4 ms later, under 20 times a second.

**Expected** he is banned after three stops. **Got** about 200 stops in 40 s, with no end. The only ban is "arrive of Den 'd', for the schedule". None of four honest players had joined after 25 s of watching. Another actor's calls waited up to 0.8 s.

**Cause** runtime/core/.../watch/PresenceReporter.java and effects/PresenceReport.java carry no subject, so ActorPresence.java `admit` runs `joined` as the actor's own letter. The ban at the entry (access/GuardedCaller.java `watch`) counts only stops that reach a watch which is still open. Honest reports wait behind his in `arrivals`.

**Test** `./tern bugs X910` is expected to fail.
