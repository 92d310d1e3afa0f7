# C904. A Java follower of events ends for good in a partition of about 15 s

**Open.** No fix has been tried.

**Found by** A test of the clients from outside. The cause is from reading.

**Class** other promise. One ordinary fault. `ended()` does fail, so it is not silent.

**Promise** docs/watching.md: "The listener gets each event once and in order, through failovers, moves and partitions." A refusal is not among the listed ways in which a watch ends.

**Takes** a follower that has to ask for missed events while the actor's region is cut off. Here it begins in the cut, and is pushed the region's last value.

**Expected** a, b, c and d after the heal. **Got** nothing; it ended with `Refused` after 13 s.

**Cause** sdk/api/src/main/java/dev/tern/api/EventFollower.java gives up after 30 refusals, with no pause between them, and across a cut a refusal comes at once. By reading, the TypeScript and C# followers try for ever.

**Test** `./tern bugs C904` is expected to fail.
