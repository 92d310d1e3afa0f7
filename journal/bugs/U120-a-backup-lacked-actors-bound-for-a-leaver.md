# U120. A whole backup lacked actors that were bound for a region that had left

**Showed** Some actors were on their way to a region when their sender was cut off. That region left, and the cut healed during a backup. The backup said that it was whole, and held 1,487 of 1,500 actors.
After a restore the others were empty.

**Found by** A tester, on real processes.

**Cause** The handover went to the heir, which had been read before. The sender was read afterwards, and its pointer named the leaver. The backup looked again only for actors whose pointer named a region that it was reading.

**Fix** It follows a pointer through regions that have left.

**Test** `BackupGapsTest.anActorOnItsWayToARegionThatHasLeftIsLookedForAtTheHeir` failed before. The tester's script now passes.

**Cost** Such a shard is read once more.
