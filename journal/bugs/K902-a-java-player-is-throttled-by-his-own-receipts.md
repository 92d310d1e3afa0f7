# K902. In a cut-off region, a player's Java client uses up his rate with its own questions, and all his calls fail

**Open.** No fix has been tried.

**Found by** A test of a secured cluster from outside. The cause is from reading.

**Class** other promise (promise 5), lasting as long as the cut.

**Promise** promises.md 5: "A region cut off from storage keeps serving tentative reads and updates". client.md: "It follows a tentative update to its verdict, through failovers and partitions, with no limit of time", and "give the call an idempotency key". security.md: a player may call "60 times a second".

**Takes** a secured cluster with default limits, one cut, and a Java client with a player's token that gives its updates of a multi-instance actor idempotency keys. About 200 pending ones are enough: 25 s at ten a second, or some four minutes at one a second.

**Expected** 12 calls a second are served. **Got** from 30 s on, 95% or more of the tentative updates end `InDoubt`, tentative reads are `Refused`, and updates of his own single-instance account in the same region are `InDoubt` (482 of 840 calls). The node logs "Slowing subject ana".

**Cause** runtime/core/.../caller/WatchedUpdates.java asks after each keyed update by itself, every 4 s. transport/ClientPeer.java charges each question as a call, and ClientThrottle.java pauses and then resets the connection. A reset makes every question due at once (`WatchedUpdates.disconnected`).

**Test** `./tern bugs K902` is expected to fail.
