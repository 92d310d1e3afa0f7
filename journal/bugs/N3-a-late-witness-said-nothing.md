# N3. A late witness said nothing of the batches that the store lacked

**Fixed** wherever a loss can be told from a crash. Where it cannot, the region says so and serves on.

**Found by** A reading of [the design's own page](../witnessed-commits.md#batches-sent-ahead).

**Showed** An update is confirmed. Its host dies, two disks go back, and the one witness that holds its batch is paused or cut off until another epoch has begun. The witness then returned, let the batch go, and the region served without it in silence.

**Cause** There were two.

- A witness that is sent a batch ahead heard only up to 0.3 s later that the store had it. Until then the batch proved nothing.
- It kept one mark for each shard. One of the new epoch could replace the evidence before that epoch had asked for it, or while the answer was lost. That was so for plain marks too.

**Fix**

1. As the store answers, the host tells the witness (`OutcomeNotices`). The witness keeps the batch, to give it back if it is asked in time. If it is not, it remembers the mark, and the region stops when it answers.
2. A witness keeps the last mark of each earlier run, up to eight, and shows them with every answer until the owner says that it has had one (`LatestCommitMarks`).
3. A batch for which it has vouched, and whose outcome it never heard, is shown to the owner too. If the store lacks it after a cold start, the host logs its shard, and `tern status` says for an hour that updates may be lost.

**Why the third does not stop the region** Take two runs in which the host dies, the store starts cold, and the witness is cut off. In one the commit never reached a disk. In the other it was confirmed, the notice died with the host, and two disks went back.
The witness and the disks are the same in both. The first has only crashes and a cut, which must cost nothing but time. To wait for the witness would not do either, since one that is cut off looks like one that is dead.
Only a notice that the answer waits for would part the two, and that is the round trip which sending batches ahead has saved.

| option | why not |
| --- | --- |
| Stop for any batch that the store lacks | It stops the first run above, for good. |
| Send the stored mark itself | The witness would let the batch go, and a loss that it can mend would stop the region. |
| Send every notice at once | A third more frames between hosts and witnesses, under load too. |

**Cost** A notice is a ticket of six bytes in a message of its own, which nothing waits for or answers. A host whose commits leave less than 10 ms apart sends it with the next batches, so in no further frame, and at most 10 ms late.
Any other sends one more frame for each commit. A region whose witnesses all have replicas, as one of three nodes, sends none. These were counted, and nothing was timed.

**Test** `LateWitnessTest` has both runs, and a witness that is paused or cut off. The planted bugs are `N3-*`.
