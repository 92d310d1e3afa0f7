# KN31. Trades are rejected, and letters wait, while a backup runs

**Open.**

**Found by** A reading of the project's own records.

**Showed** While any backup runs, trades are rejected and all letters wait, and even an incremental one reads the whole cluster.

**Takes** plain use. **Evidence** reading.

**Cause** Shards are read at different moments. A voter may be read before its hold and its coordinator after the decision, and a restore would then have half a trade. For letters, see [U7](U7-letter-between-two-reads-of-a-backup.md).

**Weighed,** by reading alone. Nothing was built.

- To have the trade wait: its caller has 2 s, and its voters would be locked for the whole backup.
- To allow trades within one shard, which is read at one instant: few trades are, so the bug would stay.
- To have the restore run the missing parts from the actors' records of trades, as it does for a lost region: a part that is run again may fail or differ, so a whole backup would no longer be exact.
- To have every shard keep its rows as of one agreed cut, after which trades and letters go on: this would mend both. But those rows must outlive a failover and be found by a move, which needs new stored data.

**Test** `BackupGapsTest#aLetterIsDeliveredWhileABackupRuns` and `#aTradeIsMadeWhileABackupRuns` are marked as expected to fail.
