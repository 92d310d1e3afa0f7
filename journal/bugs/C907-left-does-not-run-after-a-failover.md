# C907. After a failover, `left` did not run, if presence was the application's only effect

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** One node of three was killed as a player's client ended. Two rooms of nine still had him after 100 s.

**Cause** A shard's new owner looks for stored alarms only if some build has had effects. Presence did not count as one, though its lease is a reminder.

**Fix** `ActorType.mayHaveReminders` counts it, for the running build and for the record of earlier ones. It needs no new jar. To look always would cost every application a scan for each shard at each failover.

**Test** `PresenceTest#heLeavesAfterAFailoverThoughNoUpdateHasEffects`.
