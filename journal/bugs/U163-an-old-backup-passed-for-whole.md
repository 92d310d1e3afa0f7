# U163. A backup of format 2 passed for whole, though letters had gone on

**Fixed** as far as can be: the restore refuses unless it is told. Those files never held the letters, which is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids).

**Showed** A restore took such a backup without a word, though it can lose or double what letters carry, as in [U7](U7-letter-between-two-reads-of-a-backup.md).

**Found by** a tester, by reading.

**Cause** A backup counted as whole if it had every region, whichever release had taken it.

**Fix** If any of its actors has letters, reminders or a record of them, the restore is refused before it changes anything, and says why.

**Test** `OldBackupTest` fails without the fix.

**Cost** Such a restore needs `--accept-data-loss`.

**Attacked** On real processes, two backups of `675720e5` were restored into new clusters. One without letters was taken as before. One with a letter between multi-instance actors was refused, and with `--accept-data-loss` it was restored with that letter applied once.
