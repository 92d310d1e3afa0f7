# E10505. A shared actor showed no reset that was spread

**Fixed.**

**Found by** A live-ops season that was played from outside.

**Showed** 10 of 10 multi-instance guilds showed the state from before their reset, in both regions. A tentative update got a false objection.

**Cause** A spread reminder waits for a call, but a copy answers calls without asking its sequencer.

**Fix** Nothing is deferred at a multi-instance actor (`Deferral`). One that an earlier build deferred gets its alarm when the actor is next loaded.

**Cost** Such actors' reminders come as one crowd, which gives way to calls.

**Test** `DeferredAtSharedActorTest`.
