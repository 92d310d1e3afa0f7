# E906. When a trade's lock ended, watchers who never left got `left` and `joined`

**Fixed.**

**Found by** A test of a studio's own code from outside.

**Showed** A cut of 15 s fell between a vote and its decision. The locked tavern then had `[ana came, ana left, ana came]`.

**Cause** A lease ran out while the actor could hear no report. A pause or a power cut of its only host did the same.

**Fix** A lease runs out after 9 s, and is then extended once, by 3 s. If that alarm was held up, or the shard has just changed hosts, the extension ends up to 7 s later. So `left` runs only after the actor has shown that it can hear.
To take waiting reports first would not do, since they time out. To extend only a lease that is late would leave a race when the lock ends just before its time.

**Cost** One more write for each leave. After a fault, `left` may be up to 7 s later than the actor's return. Disk format 7 stores a reminder's phase.

**Test** `PresenceTest#aWatcherStaysThroughATradesLockAndOneWhoWentLeavesOnce`, and the two cases after it.
