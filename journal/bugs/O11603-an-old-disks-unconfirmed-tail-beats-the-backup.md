# O11603. An old disk's unconfirmed tail beats the last backup

**Open.**

**Found by** a test of the operator's tools from outside.

**Showed** A store's leader was cut off under load, and stayed down. The other two nodes confirmed an update of each actor, a whole backup was taken, and their disks were lost. After a restore of that backup with the disk that was left, 8 of 150 actors lacked the update, and had updates that nobody confirmed in its place. Every command exited with 0. The backup alone would have kept them. It showed in two runs of three.

**Cause** `StoppedReplica.histories` drops a deposed leader's tail only if a newer disk is in the same command. Across sources, `BackedUpState.BY_CONTENTS` takes the higher version, and the tail has used the same versions for other updates. The shard's epoch would tell, but `StoppedBackup.take` writes 0 for it. By reading, a standby's copy loses in the same way, with its `@Survives` updates.

**Left to try** No fix was tried. Save each shard's epoch in a stopped backup. Within one site and cold start, let the higher epoch win before the generation and the version. Ignore the sightings of the lower one too. That should also mend [O11604](O11604-an-old-disks-unconfirmed-move-beats-the-backup.md).

**Test** None yet.
