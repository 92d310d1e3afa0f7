# O3001. A second new cluster brought an erased actor back

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** A cluster was restored from a backup, and an actor was erased there with `--backups`. Another cluster that was restored from the same backup had the actor again.

**Cause** A restore heeded only the erasures of its own cluster and of those that wrote its backups.

**Tried** To heed any mark whose cluster's regions and era fit a successor. A test of that from outside had an unrelated cluster's erasure delete a living namesake (R3101), so it was undone. A mark would have to name its cluster's forebears.

**Fix** There is [one list for a family of clusters](../erasure.md#restores), which every restore reads. A new cluster inherits the family.

**Test** `RestoredErasuresTest#anErasureInAClusterThatWasRestoredHoldsForTheNext` and `#aNamesakeInAnotherFamilyIsRestored`.
