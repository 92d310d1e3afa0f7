# WD11. A restore brings erased actors back

**Partly fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** The operator must keep a list of erased keys, and erase them again.

**Fix** Once no row of the actor is left, every region records its erasure, with the cluster's lineage and the version of the deletion. Each backup lists those, and `erase --backups` adds one to each earlier backup that holds the actor. A restore gathers them from the survivors, its backups and the folders beside those. It installs a deleted actor in place of any earlier state. A state that an operator put back later is kept. Each erased actor costs a row of about 50 bytes in every region, for good.

**Left** A new cluster that is restored from a copy of a backup alone, if that copy was made before the erasure. No fix is possible there: nothing that the restore is given differs from a cluster in which nobody was erased.

**Test** `RestoredErasuresTest`.
