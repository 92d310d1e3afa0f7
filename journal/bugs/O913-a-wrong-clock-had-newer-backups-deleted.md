# O913. Once a clock had been ahead, `--keep` deleted newer backups and kept older ones

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** Of six backups with `--keep 3`, the first three under a clock that was a day ahead, the 2nd, 3rd and 6th were left. The folder that sorted last held the 3rd.

**Cause** The series was ordered by names, and a name was whatever the clock said.

**Fix** A new name is at least a second after the last, and the command says so if that is not the time. So the names are in the order of the backups, for Tern and for an operator.
To pass over those that are dated ahead kept them for ever, and left an old one sorting last. To rename them would be wrong when it is the present clock that is behind.

Names stay ahead until the clock catches up or the operator renames them. Those that an earlier release put out of order are taken as they are, until `--keep` new ones have replaced them.

**Test** `BackupSeriesTest#theLatestAreKeptAndSortLastThoughTheClockWasAhead`.
