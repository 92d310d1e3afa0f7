# S902. With one node down, a node that is stopped cleanly on a full disk drops its record, and the region stays out after its start

**Open.** No fix has been tried.

**Found by** A test of the store from outside. The cause is from reading.

**Class** crash or hang.

**Promise** two-faults.md, "While one member of a group is away, another may crash or be restarted, and the group confirms again within 5 s of its start"; after SIGTERM its record is "with a running member" (P.confirm.20).

**Takes** virginia-3 is down, and virginia-2's disk fills. The operator stops it with SIGTERM, gives it room, and starts it.

**Expected** confirmations within 5 s of the start, as after SIGKILL.

**Got** none in the 20 s tried, and `shards-0 is ASKING: waiting for` the dead node.

**Cause** between two tries to reopen there is no run, so `group/GuardedReplica.java` takes the members as unknown. `handOver` erases the record in `/dev/shm`, and then hands it to nobody. A fix of S901 alone would leave this.

**Test** `./tern bugs S902` is expected to fail.
