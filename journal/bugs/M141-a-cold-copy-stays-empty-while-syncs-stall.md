# M141. While a region's disks could not sync, a cold copy showed the empty actor though its sequencer was well

**Showed** The fsyncs of a region's Raft store were stalled for 12 s. All 60 copies that it had never used showed the empty actor for as long as that lasted. Their sequencers and the links were well.
Nothing was lost, and no view went back. But a cold copy should show the empty actor only if it cannot reach its sequencer.

**Found by** a tester, on real processes, while attacking [M83](M83-a-stand-ins-view-goes-back.md). The simulator shows it on the code before that fix too.

**Cause** Such a store still reads, so the copy loaded at once, and its stand-in never asked the other regions. The copy asked its own shard where the sequencer was.
That answer waited for the next commit, and once the stall was known the question was dropped. Only a copy that might be owed a push went on to ask every region.
A copy that was first called after the stall was known did get its state, since its stand-in asked at once.

**Fix** A copy that has not found its sequencer 300 ms after asking now also asks every region if its store is stalled, or over 100 ms behind. The sequencer makes the region a follower and pushes its state, which says where it is.
That is repeated with each question, so a link that was down does not leave the copy empty.

A sequencer in the copy's own region cannot save a new follower, and so [counts as out of reach](../../docs/promises.md#what-is-not-promised), as before.

**Test** `ColdCopyTest#theyShowTheirSequencersStatesThoughNothingCanBeSynced`, `#aSuccessorOnASlowStoreDoesNotTakeThatBack` and `#oneThatWasCutOffTooCatchesUpOnceTheLinkIsBack`. Each fails without the fix.

**Cost** While a store is slow, a cold copy that does not find its sequencer in 300 ms costs each region a message and perhaps a read, and the sequencer's region one more sending of the state. That recurs, every 3.2 s at length, until it is found.

**Attacked on real processes** About 300 copies were first read before, while and after syncs took 0.4 or 12 s, and none showed the empty actor. Thirty that were also cut off did, as they may. All of those had their state 4.5 s after the link was back, while the syncs still stalled.
