# KN4. A region that loses two of a group's three disks must be declared lost and restored

**Fixed,** for a region that has a standby.

With no standby it is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids).

**Found by** A reading of the project's own records.

**Showed** A region that loses two of a group's three disks must be declared lost and restored, and loses what only those two had; an old disk, a damaged one and a laggard lose the last updates unnoticed.

**Takes** outside: two bad disks. **Evidence** real (first half), reading.

**Test** `EmptyDisksIT#whatOnlyTheDisksThatAreLeftHoldIsBackedUpAndRestored`.

**Cause** With standbys as the default, the runbook still restored the third disk. That left 10 of 50 confirmed updates, and the end of the restore deleted the standby, which had all 50.

**Fix** `tern lose` refuses while the region can be promoted, a lost region's standby is kept, and every message names the promotion first. [Remedies](../remedies.md) has the options.
`tern promote --stopped` first gives the standby what the disks that are left hold beyond it. It read only a node's own store, so a region that had been promoted onto that node lost its last updates although they lay there.
It now reads the store of every region that the promotion moves: the folder that the topology names, and so never the disks of a site that was given up.

**Test of the fix** `SitesTest#aRegionThatCanBePromotedIsNotLost` and `#theDisksOfItsHolderKeepWhatAPromotedRegionHadNotShipped`, and the standby seeds that put a store back.
