# R2102. With three regions, a standby that its region cannot reach cannot leave

**Open.**

**Found by** `EffectsIT#lettersAndRemindersLeaveWithTheirRegion`, once standbys were on by default.

**Showed** A region was to leave behind a cut with no detour. It held the standby of the region beyond the cut, so the leave was refused. `77c1a9ed` let it go.

**Cause** Since KN2's fix a standby stays until its successor is ready. [With three regions that needs the old one](../standby-succession.md).

**Fix** None has been built. `tern standby off --accept-data-loss` lets the leave go on. That test now takes this step, and so demands less than it did.

**Test** `SuccessionTest#aStandbyThatItsRegionCannotReachCanLeave` is expected to fail.
