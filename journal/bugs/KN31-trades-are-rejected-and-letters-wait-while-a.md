# KN31. Trades are rejected, and letters wait, while a backup runs

**Open.**

**Found by** A reading of the project's own records.

**Showed** While any backup runs, trades are rejected and all letters wait, and even an incremental one reads the whole cluster.

**Takes** plain use. **Evidence** reading.

**Left to try** Note the trades that are decided during a backup.

**Test** `BackupGapsTest#aLetterIsDeliveredWhileABackupRuns` and `#aTradeIsMadeWhileABackupRuns` are marked as expected to fail.
