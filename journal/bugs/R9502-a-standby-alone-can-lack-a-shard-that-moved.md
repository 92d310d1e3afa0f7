# R9502. A standby that is read without its spare can lack a shard that has just moved

**Showed** A region added a group, while the standby's node for that group had no room. So the spare took the new group's log, and the standby took only the old group's. It deleted each shard that had moved, and held it in no group.
`tern backup --stopped --guest` of that standby lacked writes from long before the move.

That matters only where [a region goes back to a backup](../../docs/promises.md) anyway: if it is destroyed together with its spare, or after it has given its holders up. But the standby's copy is said to be later than any backup, and for these shards it is not.

**Cause** A standby applies an entry once its needs are *stored*, and the spare's word is enough for that. Other entries then only tear the copy's cut. `Release` and `Discard` delete a whole shard.

**Fix** `Release` only sets the phase `RELEASED`, in which the rows stay whole. `ShardMover` discards them once the standby itself answers that it holds the target's log that far. It asks once for all the shards that one group has taken, so no move waits.
`StoppedReplicas` falls back on released rows, and counts that shard as cut short. To delay `Release` instead would have left shards sealed for as long as a standby is away.

**Cost** With a standby, moved rows keep their disk until that pass of moves has ended. While the standby is away they stay, and erasures in those shards wait. No call does. Disk format 9 has the phase.

**Test** `MoveBesideFullStandbyTest#theStandbyAloneStillHasWhatTheyHeldBefore`, which was marked as expected to fail.
