# M18. Sound updates were rejected because their letters had to wait

**Showed** After a partition, 40 of a guild's 150 share-outs were rejected for good, with "too many letters and reminders waiting".
Once [letters waited for backups](U7-letter-between-two-reads-of-a-backup.md), a healthy cluster did the same to any shared actor that sent 1 MiB during one.

**Cause** A sequencer turned that refusal into a rejection, although the room was about to come free.

**Fix** It takes the batch back, saves those before it, and orders nothing until the letters ahead have left (`LetterBudgetWait`). It rejects as before
if one of their receivers has failed six times in a row, or if the batch does not fit even after them.

**Test** `LongBackupTest.aSharedActorsUpdatesWaitForRoomThatItsHeldLettersTakeUp` and the first case of `SharedOutboxTest` failed without the fix. Its other two show that the wait ends.
The script now has all 150 confirmed.

**Cost** While one batch waits, so do all the actor's updates: until a backup ends, or for up to about 15 s once a receiver is out of reach.

**Second fix** One batch whose own letters passed 1 MiB still had its last updates rejected. Now the sequencer ends a batch before the update that lacks room, and the rest is a batch of its own.
So a copy's verdicts may end in the middle of a stored batch, of which it then sends only the rest. `SharedOutboxTest#soIsOneThatWasAcceptedAllAtOnce` failed before.

**Attacked** One letter that had been failing during the cut brought the bug back: [M36](M36-one-failing-letter-had-a-backlog-rejected.md), and [M37](M37-a-backlog-outruns-the-next-delivery.md). Both are fixed.

**Found by** The reviewers of `675720e5`.
