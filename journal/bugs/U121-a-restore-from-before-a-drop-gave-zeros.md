# U121. A restore from before a drop gave zeros

**Showed** Ana had 500 in `gold` when a backup was taken. One release moved it to `coins`, and the next dropped `gold`. Her region was then restored from that backup, with exit code 0, and she had nothing.

**Found by** A tester, on real processes.

**Cause** A backup was taken to fit if its schema had ever been deployed. Nobody asked whether one of its fields had been dropped since.

**Fix** Such a restore is refused before it changes anything, and names the field. The operator can give a later backup, restore into a new cluster on the build that moves the value, or give `--accept-data-loss`.

**Test** `RestoredSchemaTest.aBackupFromBeforeAFieldWasDroppedNeedsTheOperatorsWord` fails without the fix. The tester's script now sees the refusal.

**Cost** Any backup from before a drop needs that word, even if every value had moved by then. So take a backup after each drop.

**Attacked on real processes** The first script sees the refusal. **One way round it was found,** in two runs of two: separate backups of two regions, restored into a new cluster on the build that drops the field, are refused only for their letters. The `--accept-data-loss` that this refusal asks for gives up the field too, and nothing names it, so Ana had nothing. On the build that moves the value she had 500. Dropped constants, updates and types were only read.
