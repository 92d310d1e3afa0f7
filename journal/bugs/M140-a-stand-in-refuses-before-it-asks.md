# M140. As a store stalled, a stand-in refused reads before it had asked the sequencer

**Showed** A proxy held one region's requests to PostgreSQL, and a new cold actor was read every 40 ms. Their sequencers were well.
The reads that were sent 1.7 to 2.0 s into the stall, 11 of 160, were refused because "no other region within reach has this actor's state". That was untrue, and breaks promise 5.
The release of disk format 4 does the same.

**Found by** a tester, on real processes, while attacking [M83](M83-a-stand-ins-view-goes-back.md).

**Cause** A waiting stand-in asked the other regions only once its own probe of the store was 0.9 s old. But it refused as soon as the shard knew that the store had stalled.
If the shard found that out first, the stand-in refused without having asked.

**Fix** It asks as soon as either knows, as it already did for a call that had just come.

**Test** `ColdCopyTest#noReadIsRefusedAsTheStallIsFoundOut` fails without the fix, with the same refusal.

**Cost** Such a stand-in asks up to 0.9 s sooner.

**Attacked on real processes** The case that first showed it, on PostgreSQL, now had all 160 reads served. So were 223 first reads of cold copies, sent every 0.1 s into and through a stall of a Raft store's syncs.
