# U7. A letter that was delivered between two reads of a backup was lost by a restore

**Fixed.** A backup is [one cut](../consistent-cut.md). Separate backups of regions are refused unless the operator accepts the loss, which is a limit.

**Showed** A gift was confirmed before a backup began. Its receiver's shard was read, it was delivered, and its sender's was read. After the
restore the gold was in neither. The same befell a letter between two backups of single regions, which the runbook advised.

**Cause** Shards are read at different times, and a sender forgets a letter once it is acknowledged.

**The first fix,** which the cut replaced. Before it reads anything, a backup has every shard store a hold (`LetterPause`, `LetterHolds`). Under it no letter leaves, and no
acknowledgement counts. So each sender is saved as it was before any receiver was read, plus letters that never left, and nothing is lost,
repeated, or received without having been sent. A hold outlives a failover, and lapses after 30 s unless it is renewed. The backup checks at
its end that none has lapsed and that no region has joined, and otherwise begins again. The runbook now has all regions named in one command.

Letting letters flow and keeping them until the end would cost less, but a letter of an update that the backup lacks could then be in
its receiver, and the update's retry would pay twice.

**Test** `BackupGapsTest`. The first case failed without the fix, and each of the hold's parts was taken out and missed by another case there.

**Cost** **Every letter waits for as long as a backup runs,** or for 30 s after one is killed, and a sender whose outbox fills meanwhile is refused.
A backup has three more rounds over the shards, and one of all regions needs the directory at its end too. Wire and disk formats are 4; older disks are read.

**Separate backups** A letter that passes between two backups of different regions is in neither, and leaves no trace. But the old cluster's disks may still have it. So a restore into
a new cluster now refuses several backups of which one lacks a region, if any actor in them has ever had a letter or a reminder, and asks for one backup of all
(`aBackupOfEachRegionIsRefusedAndOneOfAllThenLosesNothing`, which fails without that). It cannot tell whether a letter did pass, so it also refuses pairs that would have lost none.

If a region is gone for good, `--accept-data-loss` goes on. What is lost then is what that region confirmed after its last backup, as in any loss of a region. No bounded design
could keep such a letter. Its sender cannot know whether or when the receiver's region will be restored from that backup, so it would have to keep every letter since, or send none.

**Attacked** Two faults of the hold were shown and mended: [a slow backup never ended](O20-a-slow-backup-never-ended.md), and
[a shared actor's updates were rejected](M18-backlog-of-letters-was-rejected.md) once its held letters filled its outbox. In 24 random runs with gifts, moves, crashes and
leaves during a backup, its restore had exactly the gold that there was; without the hold it had not. A hold outlasts its 30 s only while its shard changes owners more often than that. Every actor with a held letter stays in memory, which was not measured.

The refusal of separate backups was attacked by reading only, and nothing was found.

**Found by** The reviewers of `675720e5`.

**Test of what is left** `BackupGapsTest#aLetterThatPassedBetweenTwoSeparateBackupsIsLostOnlyOnAnOperatorsWord`.
