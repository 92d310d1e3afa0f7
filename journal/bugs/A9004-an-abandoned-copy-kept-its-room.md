# A9004. A copy that was abandoned kept its room on the disk

**Fixed.** No release had it.

**Showed** On nine real nodes with default settings, a standby's follower gave up [a copy](../late-folding.md) and applied its backlog itself. After the promotion it still kept 175 MB of it, beside 318 MB of tables.
Only leading, an erasure or a restart would have deleted that.

**Fix** A replica whose backlog is empty deletes what it had copied.

**Test** `AbandonedCopyTest`.

**Left** In that run, on a machine that was overloaded, neither follower finished its one copy before it was overdue.
