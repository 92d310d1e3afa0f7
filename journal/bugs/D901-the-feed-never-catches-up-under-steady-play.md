# D901. Under steady play the feed never says `caughtUp`, so `follow --until-caught-up` never exits

**Fixed.**

**Found by** A test of the commands for data from outside. The cause is from reading.

**Class** hang. **Takes** plain use. 1,000 updates a second of states of 5 KB, in a region 240 ms away. With 600 a second at 70 ms it did exit.

**Promise** `tern follow --help`, "Exit once all earlier changes are printed". changes.md also waits for `caughtUp` to begin the export after `--from-now`, and to delete what a restore took back.

**Expected** an exit after 5 s, when all earlier changes had been printed. **Got** it still ran after 60 s and 42,004 lines, never over 2 s behind, and exited 0.9 s after the game stopped.

**Cause** each of a step's three askings takes a new end of the log (`host/ChangeLookup.java`), with room only for the entries that the last one saw (`:141`). `caughtUp` needs all 1,024 shards of all regions to have had no new change in between (`data/FeedStep.java`). The first asking has only 8 KB for all regions of a shard (`:111`).

**Fix** A step's later askings stop at the end that its first one saw, and it may ask six times. That is not enough where more keeps changing than one batch holds. So the cursor also keeps the ends that a lap first saw, and a batch says `endsLap` once all are reached. `tern follow` and the warehouse go by that. A cursor is up to 2 KB a region longer meanwhile.

**Test** `ChangeFeedTest#itCatchesUpUnderSteadyPlay` and `#aLapGivesAllThatCameBeforeItThoughNoBatchCanHoldThat`, and `FollowIT#itExitsAfterAWholeLapThoughNoBatchCatchesUp`.
