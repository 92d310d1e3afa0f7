# S41. After a restart, one shard's answer vouched for all, and an actor lived twice

**Showed** An actor moved east, and the west restarted on a store from before that. Two of the east's three hosts were heard, but not the one with the actor's shard. The west confirmed an update of its old copy.
It takes no partition: after a power cut everywhere, one host abroad need only start a second later than the others.

**Cause** Any answer ended the whole region's doubt, though a host abroad holds the marks of its own shards only.

**Fix** Each shard is vouched for by itself, and a region's hosts tell each other which are. So a later failover in a partition still waits for nobody. `tern vouch` speaks for all.
With two regions, a restart on an old store can thus no longer make a second actor, unless the operator's word is wrong or the copy is from before the other joined.

**Test** `UnheardWitnessTest.afterARestartAnAnswerForOtherShardsDoesNotVouchForThisOne`, which failed without it. `aFailoverInAPartitionNeedsNoWitness…` guards the other side.

**Cost** After a restart, a shard confirms nothing until that same shard is open in some other region. One message of wire format 4 carries 128 bytes in place of one.

**Attacked** By reading only, which found nothing.

**Found by** A reviewer who was trying to break the fix of [K7](K7-disks-that-go-back-together.md).

**Since then** `tern vouch` [has been removed](../remedies.md).
