# R2101. The key of an erased actor could be used again after a restore

**Partly fixed.**

**Found by** A test of recent fixes from outside.

**Showed** An actor was made after the last backup, and erased. After its region was restored, its key took updates. None of its data came back.

**Cause** The restore looked for an erasure only beside a state from a backup.

**Fix** It also installs a deleted actor where a survivor or a backup has only a trail or a copy.

**Left** An actor of which they have nothing but the erasure. That record does not say in which region it lived. Also, a backup's manifest does not list the `erased-*` files, so a missing one goes unnoticed.

**Test** `RestoredErasuresTest#oneThatASurvivorKnowsStaysDeletedThoughNoBackupHasIt`.

**Test of what is left** `RestoredErasuresTest#soDoesOneOfWhichTheyKnowOnlyTheErasure` is expected to fail.
