# M70. A stand-in showed an update behind a later one of its client

**Showed** Seeds 280939667114 and 280939675916 of `calls`, on `5699c756`, broke `SubmissionOrder`. A keyed update was refused, or left in doubt, and a later one of its client was confirmed.
The client sent the key again while the region's store was away. It was answered as tentative, with a view that had it behind the later update (promise 3). When the store came back it was rejected as overtaken, so the confirmed order was right.

**Cause** The copy was not in memory, so a `StorelessCopy` answered. The stream's mark was in the stored header, and the stand-in went by its own marks alone. It checked that the update was no repeat, and not that it had not been overtaken.

**Fix** A mark now has a note among the shard's memories, written in the same batch or an earlier one, and renewed every five minutes. Their filter so knows, in any epoch and without the store, whether a copy may have a mark of a stream.
A stand-in takes an update only from a stream that surely has none, with or without a key. Its sender's word would not do, since an attempt can be held up until after a later update has been sent.
To refuse every stream for 20 minutes after a shard has moved would need no writes, but would cost promise 5 far more.

Marks that an earlier release wrote have no notes, so the bug stayed for 20 minutes after the upgrade to disk format 5. A shard that finds its own record in an older format now stores when the last such mark expires.
Until then, in every epoch, a missing note proves nothing (`ShardMeta.mayHaveUnnotedMarks`).

**Test** `StandInTest#aKeyThatWasOvertakenIsNotShownBehindTheLaterUpdate` failed before, and passes. It also has another client served meanwhile. The two seeds pass, but take other paths now.
`#norIsItIfAnEarlierReleaseWroteTheMark` fails without the second part, and `#onceSuchMarksHaveExpiredANewOwnerServesClientsAgain` guards the other side. Both rewrite a simulated store as format 4 had it. No real disk was tried.

**Cost** While the store is away, a copy that is not in memory can refuse a Java client that has updated it in about the last half hour, even with a new key. So it can a WebSocket that sent it several updates at once in that time.
That is now confined mostly to the 20 minutes after its shard has moved; see [M74](M74-a-stand-in-refuses-a-recent-client.md).
Each such stream and actor costs a record of about 40 bytes, and a write every five minutes (disk format 5). The effect on throughput was not measured. For 20 minutes after the upgrade, such a copy refuses the updates of every Java client and WebSocket while the store is away.

**Attacked** A test showed that the refusal was wider than it need be (M74). By reading, no overtaken update gets past it, also at a stand-in that starts from the empty actor.

**Checked** By reading, by someone who did not make the change: `StandInTest` now strips six numbers from a shard's record, not two, to make one of disk format 4. That leaves just the fields that release `5699c756` wrote. No assertion, time or seed changed.
**Attacked on real processes** Only in part. A cluster started from real disks of format 4, and with its disks then stalled it kept a WebSocket's updates in order. But those disks had no marks, and nothing was refused, so the copies seem to have been loaded.
The refusal for 20 minutes after the upgrade was only read, which found nothing.

**Found by** The simulator's seeds, run by a developer.
