# U120. A whole backup lacked actors that were bound for a region that had left

**Showed** Some actors were on their way to a region when their sender was cut off. That region left, and the cut healed during a backup. The backup said that it was whole, and held 1,487 of 1,500 actors.
After a restore the others were empty.

**Found by** A tester, on real processes.

**Cause** The handover went to the heir, which had been read before. The sender was read afterwards, and its pointer named the leaver. The backup looked again only for actors whose pointer named a region that it was reading.

**Fix** It follows a pointer through regions that have left.

**Test** `BackupGapsTest.anActorOnItsWayToARegionThatHasLeftIsLookedForAtTheHeir` failed before. The tester's script now passes.

**Cost** Such a shard is read once more.

**Attacked on real processes** Twice, with 1,500 actors of which some were on their way as their sender was cut off. In one run the leaver's heir left too, and the cut healed during the backup. In the other the heir was lost, and the restore took up the handovers itself.
Both backups had all 1,500, and so had the clusters that were restored from them.
