# O1001. An erasure passed over the store of a promoted region that had left

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** Oregon was promoted, and then left. `tern erase` of one of its actors exited with 0, and the actor's state was still in oregon's files on its holder.

**Cause** Such a region's nodes run on, so that they can tell the operator that it has left. Their holder left an erasure to them, and nobody asks a region that has left.

**Fix** The holder counts that folder as left to do. Once the nodes have run on for 30 s, an erasure has it stop them and delete the folder.

**Test** The end of `StandbyIT`.
