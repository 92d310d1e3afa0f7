# O2002. A later restore brought back what an earlier one had given up

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** A region was restored without its latest backup. A later restore was given every backup, and brought back one side of a trade from that history.

**Cause** Only the disks of a stopped region were left out once that region had been restored without them.

**Fix** A region's part of any backup that its restore went without is passed over, if that restore's backups or later ones are given. If not, the restore asks for `--accept-data-loss`.

**Test** `RestoreQuestionsTest#aBackupThatARestoreWentWithoutBringsNothingBackLater`.
