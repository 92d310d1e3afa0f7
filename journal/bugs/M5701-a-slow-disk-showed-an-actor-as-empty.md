# M5701. One slow disk made a first read answer confirmed and empty

**Fixed.**

**Showed** One node's syncs took 700 ms, and all links were sound. Up to 22 of 120 first reads of another region's actor said `confirmed`, with version 0.

**Cause** A sequencer that was 0.9 s late counted as out of reach.

**Fix** [A first read](../first-read.md) waits, and is refused in the end, unless each region that might have the actor is cut off or has no update of it.

**Test** `FirstReadTest`.
