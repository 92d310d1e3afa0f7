# R1102. While one of three regions left, another could be neither promoted nor lost

**Fixed.**

**Found by** A trial of the fix of [R902](R902-a-leave-destroyed-the-only-standby.md) from outside.

**Showed** One of three regions began to leave, and a second was destroyed. Two regions ran, but the directory had no majority.

**Cause** The directory dropped a leaver's member as the leave began.

**Fix** If there are standbys, and only two other regions have machines of their own, the leaver keeps its member until it has left.
Without standbys nothing is promoted, and a cluster that is going down to two regions has their limits from the start of the leave.

That alone did not do. As soon as the second region was being fenced, the leaver's member was dropped before the dead one, and the majority was gone again. A lost region's member now goes first.

**Test** `DirectoryPlannerTest#ofThreeRegionsWithStandbysALeaverVotesUntilItHasLeft` and `#aLostRegionsMemberGoesBeforeALeavers`.
