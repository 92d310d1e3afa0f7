# R909. Repeating `tern standby lease` took the lease of a region that was away

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** Oregon had a lease of 10 s, and was cut off. The same command was given again, and failed. `tern promote oregon --wait-out-lease` then said that oregon had no lease.

**Cause** The command first marked every lease as one that some shards might not heed.

**Fix** The topology keeps, beside a lease's length, the longest that any shard may still go by. A promotion waits that out. Leaving a lease alone if its length is the same would not have covered a shorter one.
The second length is new in disk format 7. The command also records a lease as heeded only if the topology has not changed since it told the shards, and otherwise tells them again.

**Test** `SitesTest#aRegionThatMissesANewLeaseIsStillPromotedByItsLast`, with a shorter, an equal and a longer lease.
