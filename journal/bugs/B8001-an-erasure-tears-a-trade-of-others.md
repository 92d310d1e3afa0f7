# B8001. An erasure tears a trade between two other actors

**Open.**

**Found by** A scripted attack on the restore, in the simulator.

**Showed** Ana coordinates a trade in which Cy pays Bo 30 gold. At the cut it is committed, Bo has applied it, and Cy is still held. Ana is erased some time later.
After the restore Bo has 130 and Cy has 100: 30 gold has been made, between two actors that nobody erased. It is the same as a power cut and actor by actor.

[The manual](../../docs/operating/erasing.md#restores) says that an erased actor's unfinished trades are dropped with it. This one is half applied, and the restore does not name it.

**Cause** The only word that the trade was committed is in its coordinator's header. `CutShard.erase` and `ShardRestore.decide` replace that with a bare one, so Cy's inquiry is told to drop the hold.
By reading, a task of the erased actor that has debited one actor and not yet credited another goes the same way, and is not listed as stuck.

**Fix** A lead: let the mark keep the coordinator's unapplied records, without the erased actor's own arguments. Name each task and letter that is dropped.

**Test** `ErasedInBackupTest#aTradeOfTwoWhoAreNotErasedStaysWhole`, in [the patch](../unlanded-backup-attacks.diff).
