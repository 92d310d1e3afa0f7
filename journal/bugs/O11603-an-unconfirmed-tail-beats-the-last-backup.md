# O11603. An old disk's unconfirmed tail beats the last backup

**Partly fixed.**

**Showed** A store's leader is cut off under load, and stays down. The other two nodes confirm more, a whole backup is taken, and their disks are lost. A restore of that backup with the old leader's disk exits with 0. Some actors lack updates that the backup holds, and have unconfirmed ones in their place.

**Cause** `StoppedReplica.histories` drops a deposed leader's tail only if a newer disk is in the same command. Across sources, `BackedUpState` takes the later move and then the higher version, and the tail has used the same versions for other updates. By reading, a standby's copy loses to such a tail too.

**Fix** A stopped backup records, for each shard, the epoch of its last write. An owner writes only once its fence is committed, so a last fence with no write does not count. `BackupSelection.withoutDeadTail` reads the shard from the last trusted backup of the same store, or from its standby's copy, if that has a later epoch. So the tail's versions, moves and trades are never seen. Within one epoch there is one history, and the higher version wins as before.

**What is left** By reading, the old rule still holds for disks that an earlier release saved, for PostgreSQL (no uncommitted tail, but a late replica's history may differ), for rival histories, between two `backup --stopped` of the region's own disks, against a backup of a region that restarted in a cut or of format 6 or older, and if a tail holds two fences of one shard or a cold start after its fence. If a store went on from old disks and nobody could notice, a trusted backup of a later epoch now wins over a newer disk of the other history, where the higher version did.

**Test** `UnconfirmedTailTest`, and the planted bug O11603. Its twin now has a change of owner before the backup, as a real tail has. A second case has unconfirmed moves (O11604). No test has the standby's copy as the later source, or a fence with no write.

**Found by** A test of the changed restores from outside.
