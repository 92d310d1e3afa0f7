# O11603. An old disk's unconfirmed tail beat the last backup

**Partly fixed.** What is left is below.

**Showed** A store's leader is cut off under load, and stays down. The other two nodes confirm more, a whole backup is taken, and their disks are lost. A restore of that backup with the old leader's disk exited with 0. Some actors lacked updates that the backup held, and had unconfirmed ones in their place.

**Cause** `StoppedReplica.histories` drops a deposed leader's tail only if a newer disk is in the same command. Across sources, `BackedUpState` took the later move and then the higher version, and the tail had used the same versions for other updates.

**Fix** A restore compares the marks that every shard stores of its own batches, and a save of stopped disks records the last mark that they know to be committed. A shard of such a save gives way to any later copy of the same history: a backup, a standby's copy, or another save. See [the last copies](../last-copies.md#which-of-two-copies-is-later).

A first fix compared only epochs, and only with a trusted backup or a standby. It missed two saves of stopped disks, a restarted region's backup, PostgreSQL, an earlier release's saves, and a tail with two fences. It also dropped the only state of an actor that had moved on by the backup.

**What no copy records** A backup of format 6 or older has no marks. A save of PostgreSQL, or one of format 7, does not say what was committed. Against another save, its tail cannot be told from confirmed updates that the store lost, so the higher version wins, as it does between such histories. Against a trusted backup it gives way. No fix is possible, since the two cases leave the same bytes. Save such Raft disks again with this release. `UnconfirmedTailTest.norDoesALaterSave` is expected to fail.

**Cost** About 15 KB in the manifest of a save. A restore that finds a tail between two saves reads the later once more.

**Test** `UnconfirmedTailTest`, the seeds of `--kind copies`, which now save each disk by itself and depose leaders, and the planted bugs O11603.
On three real nodes, a killed leader's disk had five unconfirmed updates for each of six actors. It was restored beside a save of the other two, and all twelve actors had just their confirmed updates. That run had no control.

**Found by** A test of the changed restores from outside.
