# KN4. A region that loses two of a group's three disks must be declared lost and restored

**Open.**

**Found by** A reading of the project's own records.

**Showed** A region that loses two of a group's three disks must be declared lost and restored, and loses what only those two had; an old disk, a damaged one and a laggard lose the last updates unnoticed.

**Takes** outside: two bad disks. **Evidence** real (first half), reading.

**No fix is possible** An update is confirmed once two disks have it, or one crash would stop the group. If both are lost, it is on none.
The third disk is the same whether or not they confirmed anything after it, so the group cannot go on by itself. The unnoticed case is [S7](S7-old-disk-beside-a-bad-one.md)'s, which has the proof and the marked cases.

**Test** `EmptyDisksIT#whatOnlyTheDisksThatAreLeftHoldIsBackedUpAndRestored`.

**Test of what is left** What only two bad disks held is on no other, as in [S7](S7-old-disk-beside-a-bad-one.md). Its case `SilentLossesTest#anEmptyDiskStopsAnOldDiskAndALaggard` is expected to fail.
