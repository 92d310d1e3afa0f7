# N9. A confirmed view goes back

**Partly fixed.** It is what [M82](M82-a-view-goes-back-on-a-slow-store.md) had left.

**Found by** A review of the stated limits.

**Showed** A region's store is late, so a host shows a state unsaved, and then dies. Its successor shows an older state if the sequencer is out of reach or late, and no node that is left remembers the newer.
Besides a power cut, that was so once a loop had shown about 45,000 actors unsaved.

**Cause** Each host had 8 MiB for such versions, whatever its size, and then forgot the oldest.

**Fix** It has a sixteenth of its memory. A copy that shows an unsaved state stays awake until that is saved, and weighs over twenty entries.
So there is room for twice what the host and two neighbours of its size have a budget to keep awake.

**Cost** That memory, during such a stall, beside far more for the copies.

**Left** No node that is left may know of the state: all three died, the region has only one, the other two were silent for as long as a call could wait, or they are far smaller than the host.

If the sequencer is then out of reach, [no fix is possible](M82-a-view-goes-back-on-a-slow-store.md#without-the-sequencer) within promises 4 and 5. That argument was checked, and stands.

If it is in reach but late, the copy could wait for it. That was tried, and mended the marked case. But after a plain failover, copies that had shown nothing unsaved then timed out, against promise 5. Three cases of `ReturningHostTest` failed.
The successor cannot tell a state that was shown from one that was only owed. To tell them apart, the version would have to be noted in another region too, as keys are. That was not built.

**Test** `ShownStatesTest`. `ViewFloorTest#afterAPowerCutTheViewWaitsForASequencerThatIsLate` is expected to fail.
