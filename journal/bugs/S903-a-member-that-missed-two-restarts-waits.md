# S903. A member that was paused through two restarts of another cannot make a majority with it

**Fixed.**

**Found by** A test of the store from outside. The cause is from reading.

**Class** crash or hang; the weakest of the three, since two nodes are away together for a moment.

**Promise** two-faults.md lists when a group waits for an absent node, and all its cases are of a restarted member. Here the one that waits never restarted. journal/last-run.md, "A member that was away need not pass the guard again when it meets the new run".

**Takes** several faults. virginia-3 is paused. virginia-2 is killed and started twice, and confirms after each. virginia-1 dies, and virginia-3 is resumed.

**Expected** the two go on, as they do after one restart.

**Got** nothing is confirmed in the 30 s tried. The shards and the directory on virginia-3 both wait for virginia-1. Starting that ended it.

**Cause** a run that goes by the record names only its immediate predecessor (`group/RejoinProtocol.java`). The sleeper knew the one before, so it takes a new number (`group/ReplicaIncarnations.java`), and must pass the guard with no record.

**Fix** A record names the last run that was admitted with no record, and those who admitted it. Every run that follows from it says so in its messages. A member that has met any run of that line accepts a later one.

**Cost** Wire format 7: up to 24 more bytes in each message of a replica that went by its record.

**Test** `AbsentMemberTest#aMemberThatMissedSeveralRunsGoesOnWithTheLast`.
