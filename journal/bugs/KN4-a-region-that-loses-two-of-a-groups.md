# KN4. A region that loses two of a group's three disks must be declared lost and restored

**Open.**

**Found by** A reading of the project's own records.

**Showed** A region that loses two of a group's three disks must be declared lost and restored, and loses what only those two had; an old disk, a damaged one and a laggard lose the last updates unnoticed.

**Takes** outside: two bad disks. **Evidence** real (first half), reading.

**Left to try** None known.

**Test** `EmptyDisksIT#whatOnlyTheDisksThatAreLeftHoldIsBackedUpAndRestored`.
