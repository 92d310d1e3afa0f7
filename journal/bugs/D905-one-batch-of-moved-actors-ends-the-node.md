# D905. One batch of the feed fetches every actor that grew and then moved: the feed stops for good, or ends the node at each try

**Fixed.**

**Found by** A test of the commands for data from outside. The cause is from reading.

**Class** crash or hang. **Takes** plain use. While the follower is away, some hundred actors are updated, grow large, and move to another region.

**Promise** changes.md, "a batch holds at most about 30 MB of states", "No consumer can hold up the game", "At least once... through failovers, moves".

**Expected** batches of 30 MB. **Got** with 600 actors of 1 MB and a heap of 1 GiB, `OutOfMemoryError` ends the node, and again when the follower repeats its request after the restart. With 600 of 0.5 MB the node lives, but 18 of 18 requests fail with 504 (see D910), and no actor is given.

**Cause** `host/ChangeLookup.java` charges a moved actor the size in its log entry, which is that of its first unread change (`shard/ChangeLog.java`). `data/StateReader.java` then fetches all such actors of all shards at once, with no bound.

**Fix** The actors that are asked for by name share 8 MB. One that does not fit its share is listed anew where it lives, and comes from that log, in which its size is known. Such an actor may be given twice.

**Test** `ChangeFeedTest#andThoseThatHaveGrownAndThenMoved`.
