# M2101. After a failover in a partition, a large actor refused every call

**Partly fixed.** It still does if a loop has shown over 24 MiB of states unsaved.

The fix of [M82](M82-a-view-goes-back-on-a-slow-store.md#without-the-sequencer) brought it, and no release had it.

**Found by** A test of that fix from outside.

**Showed** A region's disks stalled, it was cut off, and one of its nodes was killed. Actors of over 16 KiB then refused tentative calls until the cut healed (promise 5).

**Cause** Of so large a state, the neighbours kept only the version. The successor knew that the region had shown more than it had, and could only refuse.

**Fix** They keep states of any size, up to 24 MiB on a loop, and are sent at most as much in a second. So that this is seldom reached, a large state is shown unsaved less often: one of 256 KiB once a second.

**Left** Beyond those bounds only versions are kept, and calls are refused. Memory must have some bound, and the only other answer would be a view that goes back. The bound could grow with the host's memory if the states were fetched in several messages, which was not built.

**Test** `ViewFloorTest#aLargeStateIsShownWithoutTheSequencerToo`. `#statesForWhichThereWasNoRoomAreRefusedUntilTheyComeAgain` shows what is left.

**Test of what is left** `ViewFloorTest#statesForWhichThereWasNoRoomAreServedInAPartition` is marked as expected to fail.
