# M11. A region whose own store was away refused every copy that was not in memory

Partly fixed. It still refuses new actors if it cannot tell that they are new. `StandInTest#andOneWhoseShardHasJustMoved` shows that.

**Showed** A region's disks stalled, and its links were healthy. Copies in memory served 40 of 40 calls, and actors that it had not used served none (promise 5). Soon
after a failover, a copy in memory also refused 99 of 100 updates over HTTP. P-7 is the same bug.

**Cause** `OpenShard` refused whatever had to be loaded, and a new owner looked up every named id until it had read its keys.

**Fix** The shard's outbox says which copies have a journal. For any other, a `StorelessCopy` gets the sequencer's state from whichever region has it, and holds updates in memory.
Once the copy is loaded it takes that state, drops repeats and overtaken updates, and journals the rest. So nothing durable rests on a guess.
An id that a node draws now bears a mark, and its first attempt needs no stored keys.

Seed 686367787226 broke the first version: a late first attempt of an update that had been confirmed before its copy was evicted was shown twice. `RecentClients` now has such updates refused.
Seed 351171585524 broke it too: a delta that followed the glimpsed state was saved as if it followed the stored one, and the copy could not be loaded again. `ConfirmedPrefixTest` holds that.

**Weighed** The marked case is a shard that has no copies, and so no list. Its next owner cannot tell that from a disk of before the lists, and refuses new actors for the 2 to 3 s until it has looked.
An empty page, written at a shard's first opening, would close that gap. It was not built, since it changes what every shard stores, and full lists and possible repeats would still be refused.

**Test** `StoreAwayTest`, whose three cases failed before and pass, and `StandInTest`. The `store` scenario of the check then served all of 757 calls (R5.b).

**Actors that the region has not used** were still refused if no sequencer answered, since a host could not tell them from those whose state is only in its store.
A shard now keeps a list of its copies' hashes (`StoredCopies`), which it reads as it opens. For an actor that is not on it, a stand-in that gets no state starts from the empty actor, as a cold copy does in a cut.
`StandInTest#anActorThatNobodyHasUsedIsServed` failed before, and passes. Four more cases there came with the fix.

Updates that may be repeats are refused, as [the promises](../../docs/promises.md#what-is-not-promised) list, and a receipt is answered only once the copy is loaded.

**Cost** A timer for each copy that a call loads, and two messages (wire 4). A first call waits up to a second while the stall is found out. A drawn id has 88 random bits, and not 128.
A first attempt that followed its retry to a new owner was [shown twice](N8-a-late-first-attempt-showed-twice-at-a-new-owner.md).
The list (disk 5) takes one small write for each new copy, and 4 bytes of memory. A shard that has none reads its copies once, 128 KiB every 2 to 3 s, and refuses as before meanwhile.
So does one with 16,384 copies, which is 16 million in a region, and a region that has joined again.

**Attacked** A state that a cut had held up was called current ([M51](M51-a-late-state-is-called-current.md), mended). Reading the handover, repeats, watches, leaves and memory found no other wrong answer.
By reading, a call that waits for a load is refused as if the store were away whenever the shard's batch is full.
The list was attacked by reading only, which found no stored copy that it lacks. A hash goes in the batch of its copy's first save, a scanned list is written in one batch, a full one denies nothing,
and backups and bequests carry no copies. A state that only a stand-in has shown is on no list; see [M83](M83-a-stand-ins-view-goes-back.md).

**Found by** The reviewers of `675720e5`.
