# S902. With one node down, a node that is stopped cleanly on a full disk drops its record, and the region stays out after its start

**Fixed.**

**Found by** A test of the store from outside. The cause is from reading.

**Class** crash or hang.

**Promise** two-faults.md, "While one member of a group is away, another may crash or be restarted, and the group confirms again within 5 s of its start"; after SIGTERM its record is "with a running member" (P.confirm.20).

**Takes** virginia-3 is down, and virginia-2's disk fills. The operator stops it with SIGTERM, gives it room, and starts it.

**Expected** confirmations within 5 s of the start, as after SIGKILL.

**Got** none in the 20 s tried, and `shards-0 is ASKING: waiting for` the dead node.

**Cause** between two tries to reopen there is no run, so `group/GuardedReplica.java` takes the members as unknown. `handOver` erases the record in `/dev/shm`, and then hands it to nobody. A fix of S901 alone would leave this.

**Fix** The replica remembers its members between runs, and erases its record only once a member is willing to take it. Otherwise the record stays in memory, as after a kill.
A start that was never admitted, as on a disk that is still full, also spoiled the record, since the witness took it for the last run. The page in memory now lists such starts, and a witness tells the last 64 that it heard.

**Cost** Wire format 7: an answer between replicas has 8 more bytes for each such start. The page in memory has a new layout and name.

**Test** In `AbsentMemberTest`, `aMemberThatIsStoppedOnAFullDiskKeepsItsRecord` and `startsThatWereNeverAdmittedDoNotSpoilTheRecord`. `aRunOnAnotherMachineIsNotHiddenByAStartThatWasNeverAdmitted` guards the other side.
