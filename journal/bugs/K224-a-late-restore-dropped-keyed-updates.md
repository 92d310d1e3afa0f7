# K224. A late restore dropped the keyed updates of a lost region's journal

**Fixed.** No release had it.

**Showed** A region is declared lost, and is restored from its disks an hour later. A tentative update with a key was in its journal, and was not applied. Every update over HTTP or from the TypeScript client has a key.

**Cause** Sequencers stopped waiting for that region's journals when it was declared lost. The heir then forgot a later key of the same shard, and took the update for [a held one](../dated-calls.md).

**Fix** A lost region holds the keys until it has been restored.

**Cost** [Keys pile up](L23-keys-pile-up-while-a-region-is-away.md) between `tern lose` and `tern restore` too.

**Test** `StoppedBackupTest#aKeyedUpdateOfItsJournalIsAppliedThoughTheRestoreComesAnHourLate` fails without it.

**Found by** The author of dated calls, by reading.
