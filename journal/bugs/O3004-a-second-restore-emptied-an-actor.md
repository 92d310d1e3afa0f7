# O3004. A second restore emptied an actor that its backup held

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** An actor left oregon after a whole backup. Oregon was restored from a later one alone. When the actor's new region was lost, a restore from both backups started it afresh.

**Cause** The fix of [O2002](O2002-a-later-restore-brought-back-what-was-given-up.md) dropped a region's part of every backup that its restore had gone without.

**Fix** Such a part is used as ever if a rightful backup of that region has got at least as far. Otherwise it still serves each actor that is known to have left the region, and not to have been restored since.

**Test** `BackupOrderTest#aBackupThatARestoreWentWithoutStillServesAnActorThatHadMovedAway`.
