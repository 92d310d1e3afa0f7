# M31. A dormant copy ignored a sequencer that had moved to a region within reach

The fix of [M4](M4-many-copies-fill-the-heap.md) brought this.

**Showed** A region was cut off from one that was leaving, and not from its heir. The heir had the sequencer, yet a dormant copy's update was still tentative a minute later.

**Cause** The copy dropped every push while the region that it last knew was out of reach, and so also the one that told of the move.

**Fix** A push wakes a dormant copy if the region that sent it is within reach, and there is room.

**Test** `DormantCopyTest`. It failed before.

**Cost** None.

**Attacked** Only by reading the change, which found nothing.

**Found by** A reviewer who was trying to break the fix of [M4](M4-many-copies-fill-the-heap.md).
