# KN31. Trades were rejected, and letters waited, while a backup ran

**Fixed.**

**Found by** A reading of the project's own records.

**Showed** While any backup ran, trades were rejected and all letters waited.

**Cause** Shards were read at different moments. A voter could be read before its hold and its coordinator after the decision, and a restore would then have had half a trade. For letters, see [U7](U7-letter-between-two-reads-of-a-backup.md).

**Fix** A backup is [one cut](../consistent-cut.md), which each store replica pins. Nothing is held, but for the writes of a region on PostgreSQL, which wait while the cut is made.

**Test** `BackupGapsTest#aLetterIsDeliveredWhileABackupRuns` and `#aTradeIsMadeWhileABackupRuns`, which failed before, and the seeds of `--kind backups`.
