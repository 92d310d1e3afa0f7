# N9. A confirmed view goes back

**Partly fixed.** It is what [M82](M82-a-view-goes-back-on-a-slow-store.md) had left.

**Found by** A review of the stated limits.

**Showed** A region's store is late, so a host shows a state unsaved, and then dies. Its successor shows an older state if the sequencer is out of reach or late, and no node that is left remembers the newer.
Besides a power cut, that was so once a loop had shown about 45,000 actors unsaved.

**Cause** Each host had 8 MiB for such versions, whatever its size, and then forgot the oldest.

**Fix** It has a sixteenth of its memory. A copy that shows an unsaved state stays awake until that is saved, and weighs over twenty entries.
So there is room for twice what the host and two neighbours of its size have a budget to keep awake.

The sequencer's host is told each such version too (`ShownAbroad`), and gives it back from memory. So after a power cut a successor knows what was shown, though the sequencer's store is late.

**Cost** That memory, during such a stall, beside far more for the copies. The sequencer's region gets about 40 bytes for each state that is shown unsaved, as much again once it is saved, and an actor's name when a successor is in doubt.
A successor that knows only the version refuses all that actor's calls, tentative ones too, until the sequencer has sent the state.

**Left** No node that is left may know of the state: all three died, the region has only one, the other two were silent for as long as a call could wait, or they are far smaller than the host.

If the sequencer is then out of reach, [no fix is possible](M82-a-view-goes-back-on-a-slow-store.md#without-the-sequencer) within promises 4 and 5. That argument was checked, and stands.

If it is in reach but late, the view now goes back only if the sequencer's shard has lost its host as well. To wait for every late sequencer was tried. But after a plain failover, copies that had shown nothing unsaved then timed out, against promise 5, and three cases of `ReturningHostTest` failed.

**Test** `ShownStatesTest`. `ViewFloorTest#afterAPowerCutTheViewWaitsForASequencerThatIsLate` failed before. `#andForOneWhoseHostHasRestartedToo` is expected to fail.
