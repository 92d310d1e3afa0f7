# O1006. A backup vouched for an old disk

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** A region of one node restarted on an old disk while it was cut off, and refused every call. `tern backup --region` exited with 0, "with all that was confirmed", and lacked a confirmed update.

**Cause** A backup never asked whether a shard had checked its past with the other regions.

**Fix** It asks each shard after the reading, and the manifest lists the regions that had not. The command then says so and exits with 3. Like stopped disks, such a backup is not whole,
has `--keep` delete nothing, and does not stand for the region in a restore. To refuse would keep the last region standing from being saved after a restart.

The list is part of backup format 6.

**Test** `RestoreCoverageTest#aRegionThatRestartedInACutDoesNotVouchForItsBackup`.
