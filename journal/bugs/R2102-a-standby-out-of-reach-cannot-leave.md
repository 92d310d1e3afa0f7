# R2102. With three regions, a standby that its region cannot reach cannot leave

**Fixed.**

**Found by** `EffectsIT#lettersAndRemindersLeaveWithTheirRegion`, once standbys were on by default.

**Showed** A region was to leave behind a cut with no detour. It held the standby of the region beyond the cut, so the leave was refused. `77c1a9ed` let it go.

**Cause** The leaver took a region that it could not hear for one that might be destroyed. And since KN2's fix a standby stays until its successor is ready, which [with three regions needs the old one](../standby-succession.md).

**Fix** A ping says which regions answer its sender, and a leave begins if any region hears those that rely on it. While a leaving standby is silent, `WayToHolder` has the other holder's nodes pass its log on.
The succession then runs as ever, and the region can be promoted throughout.

**Cost** Two bytes in a ping, and a new message, both in wire format 7.

The new field took an idle coordinator past the bytes that `GrowthTest` allows, so a ping now writes its two times with as few bytes as they need.

**Test** `SuccessionTest#aStandbyThatItsRegionCannotReachCanLeave` and `#andItServesUntilItsSuccessorIsFilled`. `EffectsIT` is again as in `77c1a9ed`.
