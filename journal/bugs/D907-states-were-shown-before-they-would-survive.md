# D907. `tern get` and the feed showed a marked update that a promotion then lost

**Fixed.**

**Found by** A test of the commands for data from outside.

**Showed** In a cut-off region both gave 15 gems for a purchase that was in doubt. After the promotion there were 14.

**Cause** Only the class's own queries bore its mark. The runtime's waited for the local store alone.

**Fix** Every query of an actor of a marked class waits, whoever defines it. A page of a scan or of the feed waits for the last writes of its shard's marked actors.
Where no standby is ready nothing can be promoted, so an operator's reads go on there.

**Test** `MarkedClassTest#noReadOfStatesShowsAnUpdateBeforeItWouldSurvive`. `#norDoesAScan` passed before too, since a scan's questions to other regions wait for the standby.
An update that was committed between those questions and the local read was not covered, and has no test of its own.
