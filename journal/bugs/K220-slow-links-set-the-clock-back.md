# K220. Slow links set a region's clock back

**Fixed.** No release had it.

**Showed** Three regions of one node, on real processes, with every clock right. Once Virginia's links took 12 s more for a round trip, its `context.now()` went back by 6 s and stayed there.

**Cause** A ping tells the time at which it left. The other two nodes both seemed 6 s behind, and were the majority. The guard against late messages lasted only 1.5 s.
It also needed an earlier message of the same node. A host that hears more than eight drops the silent ones, so after a pause their waiting heartbeats were all believed at once.

**Fix** A ping has a vote only if its echo shows a round trip of under 2 s. A node that is newly heard starts from the median.

**Test** `WrongClockTest#slowLinksSetNoClockBack` and `ClockMajorityTest` fail without it.

**Found by** A review of [the region's clock](../region-clock.md).
