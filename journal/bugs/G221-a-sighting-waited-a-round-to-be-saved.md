# G221. A sighting waited a whole round to be saved, so a snapshot of 3 s ago passed for sound

Fixed.

**Showed** In `SilentLossesTest`, one timing of `aLaggardStopsTwoDisks…` and of `aLaggardStopsADisk…DeclaredGone` granted a name twice. Two of the directory's disks went back to 3 s before the third had stopped,
and the group went on from the third. The directory's first entry after the snapshot had come 0.7 s later, so the laggard had had 2.3 s to note it.

**Cause** A member asked how far the others had come in one round, and saved the answers in the next. In the directory a round takes 1.1 s, and a follower applies an entry only at the next message.
So [S7](S7-old-disk-beside-a-bad-one.md)'s blind time was well over 2 s, where the documents say one. We first suspected that copies of the directory's files no longer count as empty, but these are snapshots in one region.
With real hosts [the directory's check](../directory-check.md) would have held the names. The store's simulator gives none back for its own clients, so it still judges the log alone.

**Fix** A sighting is saved at the next tick. That takes a round off the blind time of every group. The file is written as often as before, or twice if the answers straddle a tick.

**Test** Those two cases, unchanged.
