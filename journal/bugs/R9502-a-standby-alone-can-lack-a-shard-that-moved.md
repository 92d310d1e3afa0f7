# R9502. A standby that is read without its spare can lack a shard that has just moved

**Open.** A promotion is not harmed, since it reads both.

**Showed** A region added a group, while the standby's node for that group had no room. So the spare took the new group's log, and the standby took only the old group's. It deleted each shard that had moved, and held it in no group.
`tern backup --stopped --guest` of that standby lacked writes from long before the move. It says how many shards no group holds, and a restore then has those only from the last backup.

That matters only where [a region goes back to a backup](../../docs/promises.md) anyway: if it is destroyed together with its spare, or after it has given its holders up. But the standby's copy is said to be later than any backup, and for these shards it is not.

**Cause** A standby applies an entry once its needs are *stored*, and the spare's word is enough for that. Other entries then only tear the copy's cut. `Release` and `Discard` delete a whole shard.

**Left to try** Have `ShardMove` release a shard only once the standby itself holds the `Take`. The target's `ShippingProgress` would say how far that is. The next moves should not wait meanwhile, or each would take a round trip abroad.
It was not built, since growth would then wait for a standby that is away, and sealed shards would last minutes where every seed has had them last moments.

**Test** `MoveBesideFullStandbyTest#theStandbyAloneStillHasWhatTheyHeldBefore` is marked. The case beside it promotes the same standby, and passes.
