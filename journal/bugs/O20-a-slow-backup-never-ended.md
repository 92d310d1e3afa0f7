# O20. A backup to a slow disk never ended

**Showed** With 40 ms for each file, every try ended with "a shard was out of reach for so long that it let its letters go", and the third gave up.
Large shards would do the same. It came with [the hold on letters](U7-letter-between-two-reads-of-a-backup.md).

**Cause** The command renewed 16 holds a tick, on the thread that also compresses and writes 32 files between two ticks. A round then took longer than the lease.

**Fix** Each tick renews as many holds as the time since the last calls for.

**Test** `LongBackupTest.aCommandThatIsKeptBusyByItsDiskStillRenewsItsHolds`, the first case. It failed without the fix.

**Cost** None. A command that gets no tick in for some 24 s still begins again. That takes files of 0.75 s each, of which a backup has 1,024.

**Attacked** Only by reading the change, which found nothing.

**Found by** A reviewer who was trying to break the fix of [U7](U7-letter-between-two-reads-of-a-backup.md).
