# O3007. A leave dropped the records of erasures

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** An actor was erased, a region joined, and the first left. Later backups did not know of the erasure, so a restore from an earlier one brought the actor back.

**Cause** Only the regions of that time had the record. A new cluster lost it too.

**Fix** A leaver bequeaths its records, and a restore gives the heir all that it has heeded.

**Test** `RestoredErasuresTest#soDoesOneOfARegionThatCameAfterAllWhichKnew`.
