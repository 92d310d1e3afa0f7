# S10. `accept-loss` gave up entries that the survivor could have salvaged

**Showed** Two disks were empty, and one bit of the third's log was flipped. The status asked for `accept-loss`, and confirmed entries were then missing, though the third disk had them all.

**Cause** The guard's verdict on an empty majority came before the one that starts a salvage. An operator's word also took effect at once, whatever a salvage might still have found.

**Fix** A damaged log is salvaged beside empty disks too. A verdict that gives up what a damaged disk once held is held back while the salvage has just begun or makes progress (`Admission.givesUpDamagedEntries`). Progress is still judged by time: one step that takes over four election timeouts looks like the end, and the files are then kept.

**Test** `EmptiedMajorityGapsTest.anAcceptedLossGivesUpNothingThatTheSurvivorCanSalvage`, with the word given when asked for and at once. Both fail without the fix. `GuardTest.noWordOfAnOperatorsPutsAnEmptyGroupInPlaceOfDamagedData` now expects a salvage where it expected a plain wait.
`EmptiedMajorityGapsTest.anAcceptedLossWaitsForAVerySlowSalvage` is expected to fail. It shows the slow step, by dropping what the salvage finds at first.

**Cost** Beside a damaged disk, an accepted loss takes effect up to four election timeouts after the salvage last advanced.

**Attacked** By reading: a word that is given before, during or after the salvage. Nothing was found beyond the slow step above.
