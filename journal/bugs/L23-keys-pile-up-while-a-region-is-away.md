# L23. Sequencers' keys pile up without bound while a region is away

**Open.** It is the cost of the fix of [M9](M9-outcomes-expire-in-a-partition.md), and gives no wrong answer.

**Showed** An hour into a partition, a sequencer had forgotten no key and refused none. Each takes 60 bytes and its result, for every multi-instance update that has a key or came over HTTP.
Nor is any forgotten while a shard changes hands every 15 minutes in some region, which is the cost of [L20](L20-an-applied-key-was-called-lost.md).

**Cause** Only an operator ends the wait, by bringing the region back or declaring it lost. Nothing stops the growth short of a full disk.

**Fix** Not tried. No key may be forgotten, so beyond a bound the copies must refuse keyed updates. They would have to hear of that in a push, and in a cut-off region could not.
Most of the growth could go if the ids that a node draws for HTTP were told from callers' keys.

**Test** `KeyHorizonTest#keysDoNotPileUpWithoutEndWhileARegionIsAway` and `norWhileARegionRestartsEveryQuarterOfAnHour` are expected to fail.

**Cost** None yet.
