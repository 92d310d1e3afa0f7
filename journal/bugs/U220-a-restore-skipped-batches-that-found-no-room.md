# U220. A restore skipped the batches that found no room

**Showed** A journal of three updates was restored on a host that was short of room. The command succeeded, and only the last update was applied.

**Found by** A review of the restore, by reading.

**Cause** A sequencer skips to a lost region's batch if it lies beyond its position. It did so for each batch that it was offered, so one that was dropped for lack of room was skipped by the next.

**Fix** It skips only to the first batch of a parcel, and no parcel follows one that is unfinished.

**Test** `StoppedCopiesTest.noUpdateIsSkippedWhileItsHostHasNoRoomForIt` fails without the fix.
