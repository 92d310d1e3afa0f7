# U222. A journal with large results could not be restored

**Fixed.**

**Showed** A stopped disk held 3,000 tentative updates of one actor, whose results came to over 24 MiB. The restore failed each time, and the only way on gave the rest up.

**Found by** A review of the restore, by reading.

**Cause** A sequencer stops ordering for a region that has 24 MiB of verdicts to take, and a lost region takes none until its restore ends.

**Fix** Past 4 MiB, a lost region's verdicts go without large results. To take them sooner would lose them to a restore that is repeated, and with no bound a host could run out of memory at each start.

The verdicts alone still filled the room, at some 200,000 updates with keys. A sequencer that is full now drops those that the restore has read.

**Cost** If such a restore is interrupted, that actor's receipts may be `invalid`. Its updates are still applied once each.

**Test** `StoppedCopiesTest.aJournalWhoseResultsAreHugeIsOrderedToo` and `soIsOneWhoseVerdictsAloneFillTheRoom` fail without their fixes.
