# U223. Actors of two moments were taken to go back together

**Showed** A reminder paid its receiver twice after a restore into a new cluster, in two ways. The sender had escaped the latest backup, and came from the one before. Or the new cluster restored the sender, and lost its region before the restore had ended. A restore that was cut short could also be finished from a later backup, which mixes two moments likewise.

**Found by** A review of the restore, by reading.

**Cause** No letter or reminder was doubted if each backup of the attempt had every region. That says nothing of earlier attempts, or of actors that a backup lacks.

**Fix** Letters are doubted if any backup lacks an actor, or the new cluster has lost a region. What an earlier attempt has sent cannot be doubted afterwards, so a repeat with other backups is refused, unless both have one that puts all in doubt or no actor has letters or reminders.

**Test** In `DoubtfulEffectsTest`, `aRestoreOfOneMomentIsNotFinishedFromAnother`, `anActorThatEscapedTheLatestBackupDoesNotGoBackWithTheRest` and `norDoesOneThatANewClusterHasRestoredAndThenLost` fail without the fix.
