# E32. A ban for filling the heap sets its player's sound letters aside

**Showed** After three runs of one method were stopped for memory, their player's sound letters of that method go to their fallbacks, or become dead letters. None is lost, but an operator must retry it.

**Cause** This is what is left of [E12](E12-a-ban-throws-away-accepted-work.md). A stop does not free what a run has put in a static field, so only running such a letter tells whether it is sound, and that may cost a node.

**Fix** None. We ran them, and the audit's `bad-code` lost two nodes. We then had them wait for the release. That let one player hold up a hub's letters to an actor, and the audit found two reminders that nothing accounted for.
Waiting would do if such a letter could step out of its channel, and were listed.

**Test** `QuarantineTest#aSoundLetterOfAPlayerWhoHasFilledTheHeapArrivesAfterTheRelease` is expected to fail.

**Cost** Nothing was changed.
