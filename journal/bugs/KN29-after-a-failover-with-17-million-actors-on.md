# KN29. After a failover with 1.7 million actors on a node, calls were late for two minutes and some waited 10 s

**Open.**

**Found by** A reading of the project's own records.

**Showed** After a failover with 1.7 million actors on a node, calls were late for two minutes and some waited 10 s; a second fault soon after a node's return failed 12,094 calls on a saturated machine.

**Takes** one fault; several. **Evidence** real.

**Left to try** None named.

**Test** None.
