# A9003. A standby's replica could keep every entry in its memory

**Fixed.** No release had it.

**Showed** Only in a test of `Backlog`. An entry that is committed before the replica's own log has it is kept in memory until a later one finds it there.
If the log dropped it first, as the snapshots of a new fill do, it was never found. Every later entry was then kept behind it, so the heap would have grown with all that was shipped.

**Found by** Reading.

**Fix** Entries are let go once they are applied.

**Test** `BacklogTest#whatTheLogHasIsNotKeptInMemoryBehindAnEntryThatItHasDropped`.
