# R902. A leave gave up the disks that held the only copy of a destroyed region

**Fixed.**

**Found by** A test of the operator's tools from outside. Reading found the cases of the spare, the promotion and the last standby.

**Showed** Oregon was destroyed, and the region with its standby left before anybody had promoted it. The leave ended in 3 s and said that its disks might be destroyed. All of oregon was gone, marked updates too.

**Cause** A leave looked only for regions that had been promoted onto its machines, and only as it began. Only a region that runs replaces its own standby.

**Fix** `SiteDuties` says what other regions need of a region's machines, and a leave asks three times.

- It does not begin while a region that has it as standby or spare is silent, or lost and not restored.
- It is not recorded as over until no such region names it, and their new standbys are ready. That step is a change of the very topology that was checked, so it cannot race with a promotion.
- It does not say that the disks may be destroyed while any region names it, or runs on it.

A destroyed region can be promoted onto a leaver. To refuse would lose it. To hold the leave until that guest has left would never end, since one region leaves at a time. So the leaver leaves, and its machines stay.

A region that has no other holder to choose keeps the leaver to the end. It used to drop it at once. Marked updates of a shared actor could then get no verdict, and the leave waited for them for ever.

The cost is that a leave lasts until the new standbys are filled.

**Test** In `SitesTest`: `aHolderOfASilentRegionDoesNotBeginToLeave`, `aLeaveThatHasBegunWaitsUntilADestroyedRegionIsPromoted`, `aLeaveEndsOnlyOnceTheStandbysThatReplaceItAreReady`
and `theLastStandbyOfItsHeirLeavesWithMarkedUpdatesUnderWay`. `SiteDutiesTest` has the last word on the disks.
