# O905. With standbys on, the last region standing could not be backed up

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** With two regions of three dead, the third confirmed updates, but `tern backup --region` said for a minute that it did not answer, and failed.

**Cause** The answers about a backup's hold on letters waited for the standby, which was away with the spare and the directory.

**Fix** They no longer wait. That wait also kept out of a backup whatever a promotion could take back, so a backup now asks about that by itself, after its reading. The manifest lists each region whose standby did not take it all within 6 s.
If such a region is promoted later, a restore treats the backup as it does [the old site's disks](O901-a-restore-preferred-what-a-promotion-gave-up.md).

It costs one more request to each shard, and letters wait up to 6 s longer if a standby is away. The manifest's list is new in backup format 6, so the first backup after the upgrade is no increment.

**Test** `GivenUpSiteTest#aWholeBackupFromAfterThePromotionIsAllThatCounts`.
