# D940. A backup that was dated ahead pushed out those that came after it

**Showed** With `--keep 2` and one backup from a day when the clock was ahead, each new backup deleted the one before it. So yesterday's never existed.

**Found by** Reading incremental backups for a loss.

**Cause** The newest backups were told by their names alone.

**Fix** One that is named after a later time than the new backup is neither counted nor deleted. [O913](O913-a-wrong-clock-had-newer-backups-deleted.md) has replaced that rule.

**Test** `BackupSeriesTest`.
