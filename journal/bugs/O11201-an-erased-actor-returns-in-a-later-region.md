# O11201, O11202. An erased actor came back where a region had joined later

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** Ana was erased, and regions joined afterwards. Once a call had moved her mark to one, `restore-actor --undelete` brought her data back (O11201).
So did the restore of her region from a backup with no list beside it (O11202).

**Cause** Only the regions of that time got the record of an erasure, and the restore of one region took for granted that the survivors had it.

**Fix** The record goes with the mark in each handover and restore, so the owner refuses on every route. `ErasureSpread` sends all records to each region that joins.
Nothing shows that they arrived before their senders were lost. So a restore demands the list unless some survivor was there at the backup.

**Cost** A deleted actor's move takes one more read. A shard that has records sends them to the other regions each time that it opens, at about 40 bytes each.
A shard whose records are all from disk format 8 or older does not send them, and a mark that had moved by then lacks its record. To repeat `tern erase` mends both.

**Test** `LateRegionErasuresTest`.
