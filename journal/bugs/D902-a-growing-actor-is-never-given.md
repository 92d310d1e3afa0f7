# D902. The feed never gives a large actor that keeps growing, nor any later change of its shard

**Fixed.**

**Found by** A test of the commands for data from outside. The cause is from reading.

**Class** hang; other promise. **Takes** plain use. An actor of over 256 KB that grows by over about 2 KB in each round trip of the feed, as a lobby that players join.

**Promise** changes.md, "After each confirmed change, the actor is given at that version or a later one". The only hold-up of a shard that it admits needs a region out of reach.

**Expected** the actor within seconds. **Got** in 103 batches over 30 s, it stayed at version 1 while it went from 743 to 6,105. Seven deletions of other actors in its shard were not given, no batch had `caughtUp`, and none had an error. All came once it stopped growing.

**Cause** `host/ChangeLookup.java` asks for room for the actor's present size plus 2 KB, and `:128` puts it back if it has outgrown that. `data/FeedStep.java` asks three times, and the next step starts again from 8 KB.

**Fix** The next asking has room for half as much again. No actor can outgrow that for long, since its size has a limit. A batch of large actors holds a third fewer.

**Test** `ChangeFeedTest#andOneThatKeepsGrowing`.
