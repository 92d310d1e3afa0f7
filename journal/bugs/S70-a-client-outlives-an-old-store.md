# S70. A Java client never found some shards again after its region's store had been put back

**Showed** Once the `rollbacks` seeds had clusters of one region, 16 of 300 failed to make progress. The region served again, but a client that had run throughout was refused for some shards for ever.

**Cause** A client takes only an assignment with a higher number, and a store that has gone back gives its numbers out again. With several regions the coordinator learns from the others how high to go. It cannot take a client's word for that.

**Fix** After five seconds of doubts about its routes, a client asks for the assignment whatever its number, and takes it from a node that has a coordinator.

**Test** `OnlyRegionGoesBackTest.aClientFindsTheShardsAgain…`, which failed without it. With the fix, 1,500 fresh `rollbacks` seeds passed.

**Cost** While a shard has no host, each client that calls it is sent one more assignment every five seconds.

**Attacked** By reading, and nothing was found. A client that takes an older assignment from a host that is behind takes the newer one again when it next hears of it.

**Found by** The simulator's seeds, run by a developer.
