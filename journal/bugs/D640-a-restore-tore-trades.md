# D640. The restore of one region left its trades with others half applied

**Showed** A buyer in a region that was lost had his gold again after the restore, while the seller elsewhere kept it too. Nothing listed such trades.

**Found by** Reading the design of trades against that of restores.

**Cause** A trade left no trace once all its actors had applied it.

**Fix** Each actor keeps a record of its trades for a week. A restore runs the missing parts again, and names each. [The journal](../trades.md#a-lost-region) has the options.

**Test** `RestoredTradesTest#aRegionThatIsLostAmidTradesAndMovesLeavesNoneTorn`, and the five cases after it.

**Test of what is left** `HalfRestoredTest#aTradeThatIsOverAWeekOldIsWhole` is marked as expected to fail. Its restore takes `--accept-data-loss`. No case tears a trade by filling an actor's ring of records.
