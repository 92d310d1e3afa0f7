# M2103. A slow store was sent a write for each quiet actor that was read abroad

**Fixed.** The fix of [V901](V901-held-push-waits-for-a-stalled-store.md) brought it, and no release had it.

**Found by** A test of that fix from outside.

**Showed** A region's syncs took 2.2 s, while another read 400 shared actors that nobody updated. The slow region wrote 823 snapshots, where the release wrote 24. Copies that lacked nothing gave a `staleMs` of up to 50 s.

**Cause** Each end of late news counted as the end of an outage. So each copy that was read subscribed anew, and its sequencer saved that, whenever the store's lag crossed 2 s.

**Fix** A host that has kept its shards knows what it owes, and repeats it unasked. So after a stall of its store, copies only go on saying that they are stale until it has had 3.5 s for that (`RemoteNews`).
They still ask after a shard was long unopened, or a standby held news back.

**Test** `StalenessTest#aQuietCopyHasASlowStoreWriteNothingOnItsAccount`.
