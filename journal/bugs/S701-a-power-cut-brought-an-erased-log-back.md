# S701. A power cut could bring an erased log file back

**Fixed.** No release had it.

**Showed** By reading. A replica reported [its purge](../erasure.md) as done, and lost power before its next segment. An old segment was then back as a spare.

**Cause** Old segments are deleted in the background, which may be after the log has synced its folder.

**Fix** Once a log has been purged, each deletion syncs the folder before it counts. Other logs pay nothing.

**Test** `PurgedLogTest`.
