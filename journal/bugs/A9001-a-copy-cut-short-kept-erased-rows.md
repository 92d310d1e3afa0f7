# A9001. A copy that was cut short kept erased rows

**Fixed.** No release had it.

**Showed** In virtual time, a standby's follower was killed while it put [its leader's files](../late-folding.md) in place of its own. A row was erased, and the region promoted.
The follower restarted and said that it had purged its files. `machine/tables.new` still held the row.

**Found by** Reading. Raft's own install is loaded again after a restart, which swept that folder. A copy is not.
The seeds could not find it: their tables lag their snapshots, so nearly every restart loads one. It showed only once they were made to fold before a checkpoint, as the real ones do.

**Fix** A machine deletes both leftover folders as it opens.

**Test** `CopyCutShortTest` kills a load at each of its changes to the disk.

**Left** The simulated tables still do not fold before a checkpoint. On real processes no kill was landed in that moment.
