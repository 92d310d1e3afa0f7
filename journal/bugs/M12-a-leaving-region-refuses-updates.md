# M12. A leaving region refuses every multi-instance update

**Shows** During a leave of 15 s, 5,836 of 5,900 such updates were refused. If the region is cut off meanwhile, it refuses for the whole partition (promise 5).
P-9 is the same bug.

**Cause** `Departure` seals all shards before any actor has moved, and a journal refuses in a sealed shard.

**Fix** Not tried yet. Seal a shard's copies last, and only while the heir is in reach. From then on, forward their calls to the heir.

**Test** `ExceptionsAtCopiesTest#aLeavingRegionThatIsCutOffStillTakesTentativeUpdates` is expected to fail.
