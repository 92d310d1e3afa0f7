# R9101. A restart on old disks can tear the standby's cut

**Partly fixed.** It takes a region of several store groups, which restarts on old disks and is then promoted. One group's shipping must have been behind since before those disks were copied.

**Found by** One of 700 fresh standby seeds.

**Showed** A gift between two groups of the region left its giver and reached nobody. The other way round, it is doubled.

**Cause** An entry's needs name positions of other groups. The late group's standby holds nothing that the old disks lack, so its leader finds no fault, and ships the new history at the positions of the lost one.
Another group's standby holds entries that wait for the lost positions. Its leader finds that it has gone back, and stops the region. But the promotion then takes the new entries for the ones that were needed.
`tern promote --stopped` ships nothing past a cold start for this very reason, and a running leader did.

**Fix** A leader ships no cold start, and nothing after it, until it hears that every other group's leader has counted a holder's word (`ColdStartHold`). One that has gone back never does.
That wait is not reported as lag, or a group with no leader would have the standby given up.

**Cost** A region that restarts while one of its groups has no leader ships nothing of the others, so they wait for it too.

**Left** The other group must find out that it has gone back. It does not if only one group has, nor if its spare answers before its standby and holds no more than the old disks. Hosts that ran on through the restart lift the hold with what they knew before.
To close those, a vector would need each group's last cold start, and an entry would be met only if none lies between that and the position that it needs.

**Test** `StandbyTest#norIfTheRegionHasRestartedOnDisksFromBeforeTheGift`, which failed before.
