# S10. `accept-loss` gave up entries that the survivor could have salvaged

**Showed** Two disks were empty, and one bit of the third's log was flipped. The status asked for `accept-loss`, and confirmed entries were then missing, though the third disk had them all.

**Cause** The guard's verdict on an empty majority came before the one that starts a salvage. An operator's word also took effect at once, whatever a salvage might still have found.

**Fix** A damaged log is salvaged beside empty disks too. A verdict that gives up what a damaged disk once held is held back until the salvage is over (`Admission.givesUpDamagedEntries`).
That was at first judged by time, so one slow step looked like the end. Now a member that finds nothing says so. A replica has finished when every member that answers has nothing after the end of its log, and each tells the others whether it has.

**Test** `EmptiedMajorityGapsTest.anAcceptedLossGivesUpNothingThatTheSurvivorCanSalvage`, with the word given when asked for and at once, and `anAcceptedLossWaitsForAVerySlowSalvage`. Each fails without its part of the fix. `RejoinGuardTest.noWordOfAnOperatorsPutsAnEmptyGroupInPlaceOfDamagedData` expects a salvage where it expected a plain wait.

**Cost** Beside a damaged disk, an accepted loss waits for the salvage, however long that takes. A member whose search hangs, or whose damaged disk cannot be opened, must be stopped and declared gone. Wire format 5.

**Attacked** By reading: late and repeated replies, a member that restarts or closes in mid-salvage, and members whose verdicts differ. Nothing was found. A search that fails to read counts as one that found nothing.

**Found by** The reviewers of `675720e5`.
