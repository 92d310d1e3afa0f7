# O3001. A second new cluster brought an erased actor back

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** A cluster was restored from a backup, and an actor was erased there with `--backups`. Another cluster that was restored from the same backup had the actor again.

**Cause** A restore heeded only the erasures of its own cluster and of those that wrote its backups.

**Fix** A new cluster also heeds a cluster whose backups, in the same folder, show that it was restored from one that is given. And it heeds a mark that `--backups` left in a given backup, if that cluster's regions and era fit a successor.

**Cost** A mark does not name its cluster's forebears. An unrelated cluster that was itself restored, and is given this folder with `--backups`, can have a namesake left out. The restore prints each actor that it leaves out.

**Test** `RestoredErasuresTest#soDoesTheClusterThatWasRestoredFromIt`.
