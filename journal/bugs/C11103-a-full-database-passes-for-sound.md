# C11103. A full PostgreSQL passes for sound

**Open.**

**Found by** a test of the clients and connectors from outside.

**Showed** The tables' disk was full for 40 s, while the write-ahead log had room. A lobby got no verdict, and other actors' updates were refused.
Yet `/readyz` said 200 on every node, so no balancer would leave the region. The log said five times that a host "cannot commit though the store is well".
With a paused database, `/readyz` said 503, and no host was blamed. Nothing was lost.

**Cause** `StoreProbe.check` and `StallDetector.probe` commit a batch with no writes. That only locks a row of `shards`, which needs no new page.

**Left to try** No fix was tried. Count the store as failing while real commits fail with an error of class 53, and take no host's shards for those.
By reading, if a new assignment can still be saved, a lobby could move twice with its journal unsaved, and lose tentative updates. That was not seen.

**Test** `./tern bugs C11103` is expected to fail. It needs PostgreSQL and gcc.
