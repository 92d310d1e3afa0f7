# E32. A ban for filling the heap set its player's sound letters aside

**Showed** After three runs of one method were stopped for memory, their player's sound letters of that method went to their fallbacks, or became dead letters that an operator had to retry.

**Cause** This was left of [E12](E12-a-ban-throws-away-accepted-work.md). A stop does not free what a run has put in a static field, so only running such a letter tells whether it is sound, and that may cost a node.

**Fix** Running them had cost the audit two nodes. Having them wait in line had let one player hold up a hub, and left reminders that nothing accounted for.
Now such a letter steps out of its channel, is listed as `held`, and is sent again by its sender when the ban ends. If a later letter has its turn at that receiver first, the held one fails, as it used to. A reminder waits under its name, where it can still be cancelled, and is listed too.

**Test** `BannedLettersTest#aSoundLetterOfAPlayerWhoHasFilledTheHeapArrivesAfterTheRelease` failed before. Its neighbours cover the list, a restart, the fallback and a reminder that is replaced.
`BannedLettersTest#soDoesOneThatHasALaterLetterBehindIt` shows what is left, and is expected to fail: the overtaken letter is still a dead letter after the release.

**Cost** On a busy channel a sound letter still goes to its fallback, or to an operator. It cannot run, so either that, or the letters behind it wait, or their order is broken. The sender of a held letter stays in memory, and if the ban is another region's, tries it every five seconds.
Disk format 4 has one more cause of a dead letter.

**Attacked** The fix broke the order of letters: [U41](U41-a-held-letter-came-after-later-ones.md).
