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

**The rest** That other group does not find out if only one group has gone back, nor if its spare answers first. So each position in a vector now bears its group's last cold starts (`LogLineage`), and so does a holder's header.
A need is met only if the holder's log had the same last cold start at that position. A spare's tail is not added to a standby of another history.

- The last cold start alone would not do. An operator restarts a region that has stopped, and the second cold start would hide the first. Four are kept.
- Its position alone would not do either, since two starts on the same disks have the same. It bears 20 bits of the id.
- A vector that meets two histories is *forked*, and nothing that needs it passes the gate. To stop the region for that would have been for good, though its right disks may have been put back. So the keeper leaves the witnesses 20 s to stop it, and then begins a new term.
- Cold starts of disk format 7 are not listed, since one replica may replay an entry that another applied before the upgrade.

**Left** The same tear after four more cold starts, each later than the lost position, if no vector has met both histories by then.

**Test** `StandbyTest#norIfTheRegionHasRestartedOnDisksFromBeforeTheGift`, and `#norIfOnlyTheGiversGroupHasGoneBack`, which failed before. `LogVectorTest`.
