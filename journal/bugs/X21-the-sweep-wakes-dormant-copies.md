# X21. The sweep of archives woke dormant copies, whatever memory they needed

**Showed.** In the simulator, in a partition, every dormant copy that had an archive was loaded again every two minutes.

**Cause.** The sweep ([X13](X13-tracks-pin-copies.md)) and dormancy were made side by side, and the sweep did not ask whether a copy must stay dormant. Copies are dormant because they do not all fit in memory.

**Fix.** It leaves such a copy to a later pass, as tracks and pushes do.

**Test.** `RogueTracksTest.theSweepLeavesCopiesDormantThatAreCutOffAndSweepsThemAfterHealing`, which fails without the fix. It counts the wakings; no heap was filled.

**Cost.** A dormant copy's expired pages stay on disk until the partition ends.

**Attacked** Only by reading the change, which found nothing.

**Found by** A reviewer who was trying to break the fix of [X13](X13-tracks-pin-copies.md).
