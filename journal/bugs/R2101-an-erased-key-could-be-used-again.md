# R2101. The key of an erased actor could be used again after a restore

**Fixed.**

**Found by** A test of recent fixes from outside.

**Showed** An actor was made after the last backup, and erased. After its region was restored, its key took updates. None of its data came back.

**Cause** The restore looked for an erasure only beside a state from a backup.

**Fix** It installs a deleted actor for every erasure that it knows of, unless a survivor has the actor. A survivor reports even an actor that has never moved, if that is erased. The records are read from the checksummed rows and from the list.

**Test** `RestoredErasuresTest#soTheyDoThoughNoBackupHasThemAndOfOneTheyKnowOnlyTheErasure`, `#oneThatWasErasedInASurvivorGetsNoSecondHome` and `#theListKeepsThemOutOfANewClusterWithOneThatNoBackupHas`.
