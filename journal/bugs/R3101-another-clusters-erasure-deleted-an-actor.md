# R3101. Another cluster's erasure deleted a living actor

**Fixed.** No release had it.

**Found by** A test of recent fixes from outside.

**Showed** Two clusters kept their backups in one folder. One, which had once been restored, erased an actor with `--backups`. A restore of the other left out its namesake.

**Cause** A fix of O3001 took any cluster with more regions and a later era for a successor.

**Fix** That was undone.

**Cost** Part of O3001 is open again.

**Test** `RestoredErasuresTest#theNoteOfAClusterThatWasRestoredFromAnotherDeletesNothing`.
