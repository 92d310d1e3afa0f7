# O903. A restore from two whole backups gave letters a second turn

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** Of two whole backups, the one that was read later bore the earlier date. In a new cluster that was restored from both, 80 of 160 gifts were paid twice, with no dead letter.

**Cause** Delivering a letter does not raise its sender's version, and a tie went to the backup with the later date. So the sender came from the older backup with its letter unsent, and the receiver from the newer.
The same tie decided over remembered rejections, holds, tasks and a stopped region's tentative updates.

**Fix** The operator now names the newer backup, and a whole one replaces all before it ([O160](O160-a-restore-chose-a-history-that-was-given-up.md)). At first a restore ordered two readings by the sums of their generations and versions, and then by the shards' own clocks, which count only the time that they have run.
Complete backups that go into a new cluster are put in one order for all shards. Two that ran at once may each be the later in some shards, but both held the letters, so none passed between them.
Other backups are ordered shard by shard, and their letters are doubted as before. An actor that only a backup from before a loss or a promotion holds now doubts its letters too.

A commit's number in each shard's file would be simpler, but released backups lack it. The clocks alone would not do either, since a failover sets a shard's back to its last save. A backup now has each shard save its clock.

It costs one more reading of each backup when a new cluster is given several complete ones, and one small write a shard in each backup.

A first form of this fix had [a fault of its own](R1105-a-move-made-the-older-backup-the-later.md).

**Test** `BackupOrderTest`.
