# O3001. A second new cluster brought an erased actor back

**Partly fixed.** A later cluster's mark in the backup itself is not heeded, unless a backup of that cluster lies beside it.

**Found by** A test of the operator's tools from outside.

**Showed** A cluster was restored from a backup, and an actor was erased there with `--backups`. Another cluster that was restored from the same backup had the actor again.

**Cause** A restore heeded only the erasures of its own cluster and of those that wrote its backups.

**Fix** A new cluster also heeds a cluster whose backups, in the same folder, show that it was restored from one that is given.

**Tried** To heed any mark whose cluster's regions and era fit a successor. A test of that from outside had an unrelated cluster's erasure delete a living namesake (R3101), so it was undone. A mark would have to name its cluster's forebears.

**Cost** A restore reads the manifests of the backups beside its own.

**Test** `RestoredErasuresTest#soDoesTheClusterThatWasRestoredFromIt` and `#theNoteOfAClusterThatWasRestoredFromAnotherDeletesNothing`. `#evenByItsNoteAlone` is expected to fail.
