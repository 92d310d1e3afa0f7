# O902. Incremental backups from after an erasure kept the actor

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** After every older backup had been deleted, the newest folder still had the erased state in a file, and `erase --backups` named nothing.

**Cause** An increment links the earlier whole file of its shard. The search looked only at the rows that the two come to together.

**Fix** A backup now holds the mark that each step of an erasure leaves in the shard, and writes a shard whole if that has changed. The search reads the linked file too, so it names the increments that earlier releases took.
To write a shard whole after any deletion would need no mark, but a game whose matches expire would then have no increments.

It costs one whole file for each shard in which an actor was erased.

**Test** `BackupSeriesTest#anIncrementHoldsADeletedActorOnlyUntilItIsErased`.
