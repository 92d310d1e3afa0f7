# F1. The commit that followed a moved shard could have no witness

**Fixed.**

**Found by** A review of the design, by reading.

**Showed** A shard moves to another store group, and its next commit is still sent to the old one, which passes it on. The host then dies, and the new group's disks go back. The update was lost in silence, though the region had a witness apart from both.

**Cause** The host looked for one witness that was apart from both groups. If there was none, it counted the commit as witnessed. And a witness that had been sent the batch ahead counted even if it had a replica of the group that took it.
No seed could show that, since the simulator's store had all its groups on the same nodes.

**Fix** A witness counts only for the batches of groups of which it has no replica, as the store's answer shows them. A commit that two groups have taken waits for a witness of each.

**Cost** Such a commit may take one more round trip within the region.

**Test** `MovedShardWitnessTest`. The planted bug is `F1-any-witness-counts`.
