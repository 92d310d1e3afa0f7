# A10603. An erased actor returned from a backup in a subfolder

**Showed** Backups lay in `backups/hourly` and `backups/daily`. `tern erase --backups backups` exited with 0, and a restore of the daily backup served the player again.

**Cause** The erasure began a new list in `backups`. A restore reads the list beside its backup.

**Fix** `BackupTree` walks the folder to any depth, and through links. The erasure adds to each list of its family there, and begins one beside a backup that is too old to need one. A folder that cannot be read refuses first.
No list is begun beside a backup that has lost its own, since a restore would then trust a list that lacks the earlier erasures.

**Cost** The command lists every folder below the one that is named.

**Test** `BackupTreeTest`.

**Found by** A test of the product from outside, on real processes.
