# V903. After SIGTERM of a sequencer's only node, other regions' `staleMs` is too small

**Open.** No fix has been tried.

**Found by** A test of clients' recorded requests from outside. The cause is from reading.

**Class** wrong answer; small, and akin to V901.

**Promise** http.md, `staleMs` is "at most how long it has been missing confirmed updates".

**Takes** a plain stop of a region of one node, while its actors are updated.

**Expected** the last confirmed updates are pushed, or `staleMs` covers them.

**Got** `version 114 was confirmed 11.6 s ago; oregon answers {'version': 113, 'staleMs': 9904}`. Under the load it was 3.2 s short, and absent at 4.5 s.

**Cause** staleness counts from the last heartbeat (`core/link/RegionLinks.java`). That the stopping node drops V901's held news, and sends heartbeats for a while after, is inferred and not traced.

**Test** `./tern bugs V903` is expected to fail.
