# M9. Outcomes expired during a partition, so a key was applied twice, or an update got no verdict

**Showed** (a) Two regions took one key, one stayed cut off for 35 minutes, and it was applied twice. (b) If that one's host also died, its caller heard *lost* of an update that was applied.
(d) A client that asked all along after a lost keyed update ended in doubt. (c) The receipt of an update that was lost early in a partition of 25 minutes is `invalid` after healing.

**Cause** The sequencer forgot a key by its shard's clock, which ran on while a repeat or a withdrawal waited in a journal that it could not hear from.

**Fix** `KeyHorizon`. When a sweep meets a sequencer's key whose term has ended, it keeps it, and the shard asks its counterpart in every region to say when all that is now in its journals is resolved.
Once all have, a later sweep may delete what had ended by the time of the question. Nothing is saved: a new owner forgets nothing until it has asked. A withdrawal no longer carries a time, and its verdict is always believed.

For (c), `ReceiptAge`. A shard saves the time through which it has *written off* its receipts. While receipts of an earlier epoch are left, that stands still through an outage and 15 minutes more,
and the copies keep the outcomes that go with it. So a later receipt that left no trace is still of a lost update, and its key is withdrawn. The inquiry waits up to 0.6 s for that verdict.
The end of those 15 minutes is saved with the shard's clock, so a restart does not cut them short.

**Test** `KeyAppliedTwiceTest#anHeirAndANamesake*` and `#aReceiptIssuedAfterALull*`, `ExceptionsAtCopiesTest#anUpdateThatAnHeirLoses*`, and `RetentionTest#aSequencerKeepsAKey*`, which adds a crash and
sees the key forgotten in the end. All failed before, and pass. `ExceptionsAtCopiesTest#aReceiptOfAnUpdateThatWasLost*`, the first case of (c), failed and now passes unchanged.
`RepeatedKeyTest#aReceiptThatOutlastsAPartition*` guards the other side.
`ExceptionsAtCopiesTest#soDoesOneWhoseNodeRestartsJustAfterTheHealing` failed until that end was saved, and passes unchanged.

**Cost** A sequencer's keys stay 30 to 40 minutes, and not 20 to 30. While any region is away, or any copy of the shard cannot drain, they all stay, and the disk grows with no bound but the operator's declaring the region lost.
So do the keys of a copy whose shard changed hands in or just before the outage. Two new messages between shards raise the wire format to 4, and the saved time is part of disk format 4.
The end of the 15 minutes is part of disk format 5 and backup format 4.

**Attacked** A test showed that an applied key could still be called lost after an outage, [L20](L20-an-applied-key-was-called-lost.md). The wait for dormant copies is sound, and now has `KeyHorizonTest#aKeyIsKeptWhileItsRepeatWaitsInADormantCopy`, which fails without it. Keys that pile up are [L23](L23-keys-pile-up-while-a-region-is-away.md).
Case (c) was attacked only by reading: no outcome is swept before its receipt is durably written off.
So was the saved end of the 15 minutes, which found nothing.

**Found by** The reviewers of `675720e5`.
