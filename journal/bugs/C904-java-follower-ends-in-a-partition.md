# C904. A Java follower of events ended for good in a partition of about 15 s

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** A follower began while the actor's region was cut off, and had to ask for earlier events. It ended as refused after 13 s.

**Cause** `EventFollower` gave up after 30 refusals, and across a cut each takes under half a second.

**Fix** It asks without end, as the other clients do, at the pace of its client's retries. Only refusals that come before the query returns are still counted, since those would recurse. A pause of its own would need a thread, which the test kit's virtual time forbids.

**Test** `EventFollowerTest#itAsksForMissedEventsHoweverOftenThatIsRefused`.
