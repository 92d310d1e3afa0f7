# O3007. A leave dropped the records of erasures

**Fixed.**

**Tried** To have a restore store every erasure that it had heard of. A test of that from outside had a sibling cluster's erasure delete an actor that was created later (R3102), since versions mean nothing between siblings. It was undone.

**Found by** A test of the operator's tools from outside.

**Showed** An actor was erased, a region joined, and the first left. Later backups did not know of the erasure, so a restore from an earlier one brought the actor back.

**Cause** Only the regions of that time had the record. A new cluster lost it too.

**Fix** A leaver bequeaths its records, and a new cluster stores every erasure of its family. It also keeps each such actor deleted, so none is created later under that key.

**Test** `RestoredErasuresTest#aRegionThatCameAfterAllWhichKnewCanWriteTheListAnew` and `#soCanAClusterThatCameAfterThem`.
