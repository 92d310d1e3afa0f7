# K905. With 400 idle watches, a player's Java client can make no call

**Open.** No fix has been tried.

**Found by** A test of a secured cluster from outside. The cause is from reading.

**Class** other promise, in plain use with no fault.

**Promise** watching.md: "watches of one player's Java clients, on one loop: about 2,000", and beyond that "refused". security.md counts only that "each value of a watch takes one" of his 60 calls a second.

**Takes** a secured cluster with default limits, and a Java client with a player's token that opens 400 watches, ten a second. Nothing changes in the watched actors.

**Expected** each watch gets its value, and one call a second is confirmed. **Got** 29 of 30 calls end `InDoubt`, and 20 watches never get a first value.

**Cause** runtime/core/.../call/CallMessage.java has every watch renewed each 5 s, and many at once by design (`ClientWatches.Shared.await`). transport/ClientPeer.java charges each renewal as a call, so 300 watches use the whole rate.

**Test** `./tern bugs K905` is expected to fail.
