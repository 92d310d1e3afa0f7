# T3001. A test stopped a replica that was still behind

**Fixed.**

**Found by** A whole run of the tests on a busy machine.

**Showed** In `StoppedReplicasIT`, one of three stopped replicas ended at its damaged entry, where its tables should have reached past it.

**Cause** The set-up took a read beside each node to show that it had applied the log. But another node serves that read if it is behind. On two contended cores, a replica had not applied that entry just before the stops in 2 runs of 14.

**Fix** The set-up also waits until every replica has applied the whole log. No assertion has changed.

**Checked** By a second reading. The wait only adds to the set-up, and is bounded, so the case is as strict as before.
