# M71. A stopped decoding was held against a query, and its ban ended a watch

**Showed** Seed 280939677639 of `calls`, on `5699c756`, broke `WatchesAdvance`. All watches of a single-instance actor's query ended as quarantined, though no run of that query had ever been stopped.

**Cause** A query that follows another has the state decoded again. Three such decodings were stopped by chance, and `OwnedActor` convicted the query for any stop within its call. Queries that wait with updates, and those at copies, were already blamed only for their own method.

**Fix** A query is convicted only if its own method was stopped. After a stop of the codec it is refused, and the actor pauses as it does for any other such stop.

**Test** `StoppedRunTest#aQueryIsNotBlamedForADecodingThatIsStopped` failed before, with three convictions, and passes. The seed passes, but takes another path now.
Seed 1058618904564 broke the same rule on another build, after a stopped decoding, and passes on that build with only this fix added.

**Cost** None. A ban that a query has earned still ends its watches.

**Attacked** Only by reading, which found nothing.

**Found by** The simulator's seeds, run by a developer.
