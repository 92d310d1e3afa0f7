# K902. In a cut-off region, a player's Java client used up his rate with its own questions

**Fixed.**

**Found by** A test of a secured cluster from outside.

**Showed** With some 200 keyed updates awaiting their verdicts, 95% of the player's further calls failed for as long as the cut lasted.

**Cause** The client asks after each such update every 4 s, and `ClientPeer` charged each question as a call. A reset of the connection then made them all due at once.

**Fix** What a client asks by itself (`ClientUpkeep`) has buckets of its own, and only what overflows them counts as calls. A node tells a player's client that it is limited, and `UpkeepPacer` then keeps it to two thirds of each bound, in turns.
We rejected making such questions free: one about a made-up receipt costs a write. We also rejected pacing every client, since a service with 100,000 open updates would wait for 17 minutes after a failover.

**Cost** One new message in wire version 7. A hostile player may now send 150 questions a second beside his 60 calls. After a failover, an honest one takes up 100 receipts a second.

**Test** `PacedClientTest`, and `ClientThrottleTest#upkeepHasABoundOfItsOwn`.
