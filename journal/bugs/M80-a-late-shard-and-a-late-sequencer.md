# M80. A tentative read timed out in a healthy region, after two waits in a row

Partly fixed. It still can at a copy whose earlier host may have shown more. `UnsavedViewTest#theWaitThatPreventsThatDoesNotMakeAReadTimeOut` shows that, and is expected to fail.
That wait is chosen: to end it sooner is what took views back. A call could only be answered in time by showing what may be older, so no fix is left to try.

**Showed** Seed 280939677419 of the kind `calls` broke `CutOffRegionServes` (promise 5).

**Cause** The shard had just moved, and opened 0.95 s later, when another region that was restarting had given its mark. The copy then began to wait 0.9 s for its sequencer, in that same region.
The read had come 0.75 s earlier, and had 1.4 s. [P-14](P-14-a-read-is-refused-as-a-store-stalls.md) is the sibling.

**Fix** The wait for the sequencer ends 200 ms before a held call would time out, and that for the shard's clock 100 ms before.

**Test** `WaitsTest#forTheCopyToLoadAndThenForItsSequencer` fails without the fix. The seed passes too, but other fixes have changed its path.

**Cost** Such a call, and those held with it, get the cached prefix sooner. It says how stale it is.

**Attacked** The shorter wait let views go back after a failover. That is mended for stored copies ([M82](M82-a-view-goes-back-on-a-slow-store.md)) and for cold ones ([M83](M83-a-stand-ins-view-goes-back.md)). Both wait in full again if an earlier host may have shown more.
