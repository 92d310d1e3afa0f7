# N4. A region that was away for 64 epochs of a shard could no longer show its loss

**Fixed** for 1,024 epochs that wrote. It takes two bad disks, and four regions or more.

**Found by** A reading of [the design's own page](../witnesses.md#what-is-left).

**Showed** Only one region has heard of an update, and is cut off. The store loses the update, and goes on by the word of the other two. The shard then changes hands 90 times. When the region answered, nothing was noticed.

**Cause** A shard stored where its last 64 epochs had ended, and took any older mark for one that it holds. An old store itself was never the trouble: its list is old too. It is the epochs that are written after the loss which push the evidence out.

**Fix** A shard cuts its list to 64 only in an epoch that every other region has answered, and so has been checked against. Until then it keeps up to 1,024.

**Left** No bound is none, since an absence may be of any length, and to stop for a mark that cannot be checked would stop sound regions. A host of the shard's own region that has been dropped is not waited for, since nobody knows whether it lives: it is checked against for 64 epochs at least.

**Cost** While a region is away, each new epoch's first batch is about 12 bytes longer than the last one's, up to 13 KB. Otherwise the list has up to 80 marks in place of 64.

**Test** `LongAbsentWitnessTest`. The planted bug is `N4-history-forgets-an-absent-region`.
