# T16. Tests that ran side by side could take each other's ports

**Showed** By reading. It was not seen to happen.

**Cause** There were five ways to pick a port, and four of them knew nothing of the others. Their ranges overlapped, and a node's ports look free while it is down.
The fifth, `ClusterSpec.freeBasePort`, reserved its block, but only after it had bound each of the block's ports to see that it was free. So it could hold a port of another cluster just as that cluster's node started.

**Fix** All keep one rule: whoever holds the first UDP port of a block of 100 owns the block, and nobody probes a block before owning it.

**Test** "no block of ports is given out twice" in `runner.test.mjs` covers the audit's side. The order of reserving and probing has no test.

**Cost** None.

**Found by** A developer, while making the tests run side by side.
