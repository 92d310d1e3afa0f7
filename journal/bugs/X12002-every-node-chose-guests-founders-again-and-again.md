# X12002. Every node of a large region chose its guests' founders three times a second

**Fixed.**

**Found by** a profile of [the peak on 500 machines](../limits-at-scale.md).

**Showed** The thread that looks after guest stores took 38 of the 145 cores that Tern used, more than the hosts' loops. On machines of one core that helped to starve the members of group 0 ([K9601](K9601-a-storm-of-dials-kept-a-region-out-of-service.md)).

**Cause** Each round works out on which nodes each guest would begin. For each of 48 places it compared 137 nodes, and for each comparison it searched all nodes for a zone, twice.

**Fix** `GuestFounders` looks zones up in a map, and keeps a count for each. It chooses the same nodes.

**Test** `GuestFoundersTest` shows that the choice is the same. No test bounds its time.
