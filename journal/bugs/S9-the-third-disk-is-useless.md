# S9. With several regions, two lost disks made the sound third one useless

**Showed** Two of a region's three disks were wiped. `tern accept-loss` was refused, and `tern backup` failed. The region had to go back to its last backup, though
the third disk lacked at most the last moments. Since [S7](S7-old-disk-beside-a-bad-one.md)'s fix, an old disk beside a bad one ended the same way.

**Cause** The refusal is right, since other regions would remember what this one had forgotten. But a backup read only through hosts that serve.

**Fix** `tern backup --stopped NODE.toml` reads stopped nodes. It copies each replica, rebuilds it from its snapshot and all that its log holds or can salvage, and for each
group backs up the one that goes furthest (`StoppedReplica`, `StoppedBackup`). With PostgreSQL it reads the database. A restore already knows what to do with a
backup of any age, so no protocol changed. Such a backup never counts as holding the whole region, so the restore still asks for the last one.

Letting the region go on just for a backup was not chosen. It would have needed a new state in which it refuses everything else, and would have changed the last copy.

**Test** `EmptyDisksIT.whatOnlyTheDisksThatAreLeftHoldIsBackedUpAndRestored`, `StoppedBackupTest`, `StoppedReplicaTest`, and for PostgreSQL `RecoveryIT`. None can run without the
new option. The first case was rerun with that option in place of `--region`, and then with a restore, which had the update.

**Cost** The region must still be declared lost and restored, even if the third disk has everything, since nothing can show that it has. Backup format 3 has one more flag.
The disks of several machines must be brought to one. Nothing of gigabytes was tried.

**Attacked** It [dropped a newer disk for old ones of a later term](O40-a-stopped-backup-dropped-the-newer-disk.md), and gave up at damage that another log could mend. Both are mended. Real clusters
then lost nothing with 200 MB on a replica that had moved to a new node, with 50 actors that had left for another region, or with four groups read from two of four disks.
By reading, if every log that is left is damaged at one entry, the backup ended before it, even if a replica's tables had gone further. Since [O40](O40-a-stopped-backup-dropped-the-newer-disk.md) it goes on from those.

**Found by** The reviewers of `675720e5`.
