# E8008. One region's store stops the reads of new shared actors in another

**Fixed.** It lost nothing, and gave no wrong answer.

**Found by** a scripted simulation of first reads.

**Showed** The east's store was away, and all links were sound. The west was refused 30 of 30 reads of multi-instance actors that no region had ever used, over ten minutes, each after 1.3 s. Keys that the west had minted were served.
So a game that reads a guild before it founds it cannot found one. [The design](../first-read.md) names only the cost for actors that the troubled region has.

**Cause** Of two regions, one store is half of the directory, so the west could not claim the name. `EmptyViewGuard` then needed `Unused` from the east, which cannot say that without its store.

**Fix** A shard knows the position of its last claim, and answers a glance with it. If the reader's replica of the directory has come that far and lacks the name, that region cannot have the actor.
To count a region with no store as cut off would have shown its actors empty. So would the word of a replica that lags.

**Left** If the east's nodes also restart, they open no shard, and such reads are refused until its store is back.

**Test** `FirstReadTest#orThoughAnotherRegionsStoreIsAway` and `#butNotOnTheWordOfAReplicaOfTheDirectoryThatHasMissedClaims`.
