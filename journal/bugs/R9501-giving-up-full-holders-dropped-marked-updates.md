# R9501. Giving up holders that lack disk dropped confirmed marked updates

**Fixed.** No release has it.

**Showed** A standby ran short of disk, so its spare took the log, and marked updates were confirmed on the spare's word. Some 15 s later the spare's disks were tight, and both were given up.
The new term emptied the spare, and the standby stood where it had stopped. Those updates were then on no disk outside their region, which could not be promoted. Had it been destroyed, a restore from the standby's copy would have lacked them.
Had the log outrun the standby meanwhile, its copy would have been emptied for a new fill too.

**Cause** The fix of [T9001](T9001-verdicts-stop-while-standby-and-spare-lack-disk.md) gave holders up whatever was marked. It took the standby's copy to have every marked update.

**Fix** A build with a marked method again keeps holders that were ready, and can be promoted throughout. So T9001's wait is back for such a build.

| option | why not |
| --- | --- |
| Give up only if the spare holds nothing beyond the standby | Under load it always does. It also races with the next confirmation, and does nothing about the new fill. |
| Confirm no marked update on the spare's word while the standby is short | The standby may have been only away when they were confirmed. |
| Have the standby take the spare's tail first, from its reserve | The tail has no bound, and the reserve is what keeps the holder's own store running. |
| Keep the spare's tail, for a restore to add | No command can add it to a stopped copy. **This is the one to build,** together with a fill that spares the old copy. |
| Shun only the node that is full | That is done, but helps only while another node is ample. Its replicas now move before any that are only being evened out. |

**Also found** A region whose standby was last heard to be tight named no successor when both holders were cut off or destroyed, if every other region held a copy. It then sent nothing abroad for good. It now names one after 10 s of silence, unless one of the two was short.

**Test** `HolderRoomTest#aMarkedUpdateThatOnlyTheSpareHoldsOutlivesItsRegion` and `#holdersThatAreGoneAreSucceededThoughTheirDisksWereTight` failed before.
