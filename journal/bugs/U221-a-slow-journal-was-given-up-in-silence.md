# U221. A slow journal was given up in silence

**Showed** With `--accept-data-loss`, tentative updates that had no verdict after 5 s were lost, and nothing said so. The runbook asks for that flag whenever an earlier backup is given beside the disks.

**Found by** A review of the restore, by reading.

**Cause** The flag replaced the retry of a journal, and not only its failure.

**Fix** `JournalReplay` goes on for as long as verdicts come, and for 40 s more. An actor whose updates are given up is named.

**Test** `StoppedCopiesTest.norIsOneGivenUpThatIsOnlyLate` and `oneThatNeverGetsAVerdictFailsTheRestoreUnlessItIsGivenUp` fail without the fix.
