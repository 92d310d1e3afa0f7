# O12704. After a whole restore, an update that an erased actor had applied passed for lost

**Partly fixed.**

**Showed** In the simulator. A multi-instance actor applies an update, is backed up, and is erased. In a new cluster that was restored from that backup, the update's receipt said that it was lost. Its letters to others had been kept. A restore beside survivors was right, since their copies keep their verdicts.

**Cause** The restore drops the actor's copies whole, and a recent receipt with no record counts as lost.

**Fix** The restore writes off all earlier receipts of each shard in which it drops a copy. One with no record then says that it has expired and may have been applied. Numbered updates now heed a write-off, as named ones did.

**Cost** In those shards, an update that the backup really lacks is not called lost either.

**What is left** A repeat of such an update under its numbered key is rejected, since the actor is deleted. It must come within the key's lifetime, across an erasure and the restore of a new cluster.
To raise the shard's date of forgotten calls would put every call of that shard in doubt for as long. The fix is to keep the copy's accounts and pages of keys without their results, and that was not built.

**Test** `ErasedVerdictsTest`, of which `norIsARepeatOfItsNumberedKeyRejected` is expected to fail.

**Found by** Reading the fix of O11203.
