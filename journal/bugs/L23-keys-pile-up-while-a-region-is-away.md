# L23. Sequencers' keys pile up without bound while a region is away

**Mended in part.** It is the cost of the fix of [M9](M9-outcomes-expire-in-a-partition.md), and gives no wrong answer.

**Showed** An hour into a partition, a sequencer had forgotten no key and refused none. Each takes 60 bytes and its result, for every multi-instance update that has a key or came over HTTP.
Nor was any forgotten while a shard changed hands every 15 minutes in some region, which was the cost of [L20](L20-an-applied-key-was-called-lost.md).

**Cause** Only an operator ends the wait, by bringing the region back or restoring it ([K224](K224-a-late-restore-dropped-keyed-updates.md)). Nothing stops the growth short of a full disk.

**Fix** Restarts no longer hold keys. A shard answers the horizon's question at once, and says which of its receipts may be of lost updates, and which it has written off. The answer counts when a later one shows that those are all written off.
The asker remembers that only within its epoch, so its own shard must stay put for about 40 minutes.

A bound for a region that is away was not built. No key may be forgotten, so it could only refuse every keyed or HTTP update, in the healthy regions too, against promise 5. A bound for each shard that one hot actor does not reach
in ordinary use is, over 1,024 shards, more than any disk. It would have to come from the store's free room, which a host does not know. A full disk loses nothing.

**Tried** To forget a key after 25 minutes, whatever the horizon. The marked case passed. But two cases of `KeyHorizonTest` and `KeyAppliedTwiceTest` applied a key twice, and one called an applied key lost. It was undone.

No fix keeps the promises. The region that is away may have accepted any key, also one that was drawn for a single call, whose retry can have gone there. When it is back, each must get the verdict that it had here.
Those verdicts cannot be worked out again, so the sequencer must keep one for every keyed update, or take none. A summary of fixed size would reject or apply some key wrongly.
What is left to try is no bound, but a gentler end: to refuse keyed updates as the disk gets full, so that the others can go on.

**Test** `KeyHorizonTest#keysAreForgottenThoughARegionRestartsEveryQuarterOfAnHour` failed before and passes. `#keysDoNotPileUpWithoutEndWhileARegionIsAway` is expected to fail.

**Cost** Two numbers more in a message of wire format 4.

**Attacked** By reading, with restarts between two answers and changes of topology. Nothing was found.

**Found by** A reviewer who was trying to break the fix of [M9](M9-outcomes-expire-in-a-partition.md).
