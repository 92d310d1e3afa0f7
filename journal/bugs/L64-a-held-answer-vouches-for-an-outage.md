# L64. After a failover at the start of a cut, a copy that had missed updates called itself current

It came with the fix of [L62](L62-each-copy-waits-after-a-move.md).

**Showed** In the simulator, a copy's host dies just as its sequencer's region can no longer reach it, and the actor is then updated. For up to 300 ms after the cut had healed, the successor
showed the old state with no `staleMs`. That was so in 18 seeds of 60.

**Cause** A region's first answer to a new epoch names the pushes that it owes, and was taken to cover every outage that had ended by the time it came. But it may have been given before the cut, and held up by it.

**Fix** No answer ends the doubt of an outage. One that comes after an outage counts as naming every actor, so that shard's copies ask as they did before L62.

**Test** `HeldAnswerTest`. Its case failed as above without the fix, and twelve of its seeds are kept.

**Cost** Where a shard has opened during an outage, the first call to each of its copies after that waits for a round trip to the sequencer.

**Attacked** By reading the change alone: it only widens what a copy doubts. Nothing was found.

**Found by** A reviewer who was trying to break the fix of [L62](L62-each-copy-waits-after-a-move.md).
