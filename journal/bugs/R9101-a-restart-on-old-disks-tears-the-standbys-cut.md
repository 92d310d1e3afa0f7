# R9101. A restart on old disks can tear the standby's cut

**Open.** It takes a region of several store groups, which restarts on old disks and is then promoted. One group's shipping must have been behind since before those disks were copied.

**Found by** One of 700 fresh standby seeds.

**Showed** A gift between two groups of the region left its giver and reached nobody. The other way round, it is doubled.

**Cause** An entry's needs name positions of other groups. The late group's standby holds nothing that the old disks lack, so its leader finds no fault, and ships the new history at the positions of the lost one.
Another group's standby holds entries that wait for the lost positions. Its leader finds that it has gone back, and stops the region. But the promotion then takes the new entries for the ones that were needed.
`tern promote --stopped` ships nothing past a cold start for this very reason, and a running leader does.

**Fix** None yet.

| option | what it lacks |
| --- | --- |
| A new leader ships nothing until it hears that every other group's holders have been found sound | It must not count as lag, or a group with no leader would have the standby given up. A spare that answers first can hide that the standby is ahead. It does nothing if only one group has gone back. |
| A vector also has each group's last cold start, and an entry is met only if none lies between that and the position that it needs | This is the one to try. The standby must keep its unsettled cold starts, and hosts must not merge vectors from both sides of one. |

**Test** `StandbyTest#norIfTheRegionHasRestartedOnDisksFromBeforeTheGift` is expected to fail.
