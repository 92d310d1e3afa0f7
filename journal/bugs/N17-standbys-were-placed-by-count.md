# N17. Standbys were placed by count, and filled their holders' disks

**Partly fixed.** A small copy can still keep a large one from the only disks that can hold it.

**Found by** [The runs of the peak at full size](../where-time-goes.md).

**Showed** One region was given two to four standbys, and its disks filled while another's had 17 GB free on each node. A successor was filled in a region that could not hold it.

**Cause** A region knew how many copies another held, but neither their size nor that region's room. It heard only that its own holder's disks were tight. So it moved only to a region with no copy, however small, and never from disks that it filled alone.

**Fix** Every 20 s, one node of each region asks all nodes what they store and what is free. That gives each region's copy, and its room for guests. Neither depends on where the standbys are, so a move does not change them.
A holder's **share** is the part of its room that all its copies would take, with the chooser's. A successor counts from when it is named, so two regions do not choose the same room.

- Up to a share of a half, distance decides as before. Beyond it, the least share does.
- A standby moves once its holder is tight or beyond three quarters, if another's share would be less by a fifth of its room.
- No successor is filled for room's sake where it would not fit, or beside another copy beyond three quarters.

Until every node of every region has answered once, copies are counted as before.

**The first version shut a gate.** It also moved a standby that was full to the spare's region, which begins by doing without the spare. The run on real nodes showed that move. A full standby is now succeeded only as one that is away is.

**Left** No region makes way for another. If the only disks that can hold a large copy have a small one that fits well, the large one stays where it is. The first draft of the test drew such a case, with three regions whose room was less than the largest copy.

**Cost** Each node adds up its files once in 20 s for each region.

**Test** `PlacingByBytesTest` and `ClusterRoomTest`. The case `aSmallCopyMakesWayForALargeOne` shows what is left, and is expected to fail. The planted bugs are `N17-*`. On three real nodes, a standby left a disk that had just room for it within 15 s.
