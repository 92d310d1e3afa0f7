# R912. After `tern standby off`, a pending update of a marked multi-instance class is applied but never gets its verdict

**Open.** No fix has been tried.

**Found by** A test of standbys from outside. The cause is from reading.

**Class** hang.

**Promise** promise 5, "After healing, each is confirmed or explicitly rejected".

**Takes** a tentative update in a cut-off region, `standby off`, and healing.

**Expected** a verdict. **Got** `tern get` shows it applied, but its receipt is still `refused` 45 s after healing. `tern status` says "All is well". The region's leave then sticks at 1023 of 1024 shards.

**Cause** `core/shard/ShardExit.java` holds every push of a marked class until the phase is `READY`, and drops it after 6 s. `HostStandby.objectionTo` refuses the receipt too.

**Test** `./tern bugs R912` is expected to fail.
