# A10604. One metric of the game took away all of a node's

**Fixed.**

**Found by** A test from outside, after public reports of other systems.

**Showed** A function counter fell below zero, and `/metrics` answered 400.

**Cause** The game's part of the page was appended unguarded, and Prometheus's library throws for such a counter.

**Fix** The node serves its own part, and logs why the game's is left out.

**Test** `GameMetricsTest`.
