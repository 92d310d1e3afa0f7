# O901. A restore preferred the history that a promotion gave up

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** A region was cut off, went on confirming, and was promoted. Its old disks were saved. A restore from those and from a later whole backup had ten updates that the promotion
gave up, and lacked three that were confirmed as `@Survives` afterwards. It exited with 0. By reading, after the loss of any other region it could also run parts of the trades that were given up.

**Cause** States were ranked by generation and version. A promotion raises neither, and the new site uses the old one's last versions again.

**Fix** `BackupSelection` compares each backup's count of a region's promotions with the cluster's and the other backups'. If a backup is from before a promotion, and may hold what was never shipped:

- It is left out, with a line that says so, if later backups hold its regions and all that are lost.
- Otherwise the restore refuses before it changes anything. With `--accept-data-loss`, an actor goes on from that backup only if nothing from after the promotion has its state.
  Only the trades of such actors count. Versions cannot show who lacks a part of those, so the restore goes by the records, and names each part that may be missing.

The disks of a region that has already been restored without them are a second history too, and are left out. A backup begins again if a region is promoted while it runs, so its manifest never claims a later site than it read.

To rank by the promotions alone would have mended the script, and torn trades in silence. Never to use such disks would lose hours of updates that were shipped, when a second loss comes before the next backup.

It costs one more survey of the survivors in a restore that uses such a backup.

**Test** The three cases of `GivenUpSiteTest`.
