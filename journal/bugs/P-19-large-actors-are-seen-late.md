# P-19. Beside large actors, updates are seen and confirmed late

**Fixed,** as far as the scenario `large` shows on 32 cores. It was not run again on seven, where it was found.

**Found by** [Run 17 of the check of the promises](../promise-runs.md).

**Showed** In the scenario `large`, 825 of 15,917 views were over 3 s behind (R4), and 125 verdicts were late (R9), one by 26 s. Calls failed too (R6.b, R38). `77c1a9ed` had passed.
It begins when a cut heals, and 40 MB of updates to 40 actors reach their sequencers. In some later runs a copy also [understated how stale it was](P-20-staleness-jumps-forward-after-a-dropped-push.md).

**Cause** We first suspected a thin link, but those carry 2,500 Mbit/s. The backlog was multiplied, and the nodes ran out of cores and of their 512 MiB heaps. A store's leader spent 6 of 28 s in full collections.

| what | how much | why |
| --- | --- | --- |
| The sequencers' region committed | 457 MB | A state's first save has no delta. That counted as a failed search, so its next 15 saves were whole, in every region. |
| The copies sent | 222 MB | While verdicts were late, each copy repeated 512 KiB a second, though the sequencer said that it had them, or they still waited at the copy's own gate. |
| Shipping | all that was committed, twice | After a burst the standby is late, so the spare was sent everything too. Two windows of 32 MiB left in one turn, and the frames held 85 MB. |
| JRaft kept | 45 MB | It keeps 256 buffers for each loop, and guest stores have added two loops. |

The release has the first two as well. Standbys ship every byte, so they made those cost several times as much. And the gate then delays verdicts, which brings more saves and more repeats.

**Fix**

- A search for a delta that fails because the state grew by over a quarter puts off no later search.
- A copy repeats one batch of what the sequencer has said that it received, and its wait for a repeat excludes the time at its own gate.
- A shipping window is a 64th of the heap, from 4 to 32 MiB. A spare gets a quarter of that until it is ahead of the standby.
- JRaft keeps four buffers for each loop.

These are single runs on seven cores, beside other work that varied. The rows before the fix were the most disturbed, and no change was measured by itself but the first.

| build | committed after the cut, MB | bystanders' calls that failed, where R38 allows 1% | also broken |
| --- | --- | --- | --- |
| `77c1a9ed` | 212 | under 1% | R4 |
| before, with no standbys | 240 | 1.3 and 3.8% | |
| before | 457 | 18% and 18% | R4, R6.b, R9, R36, and in one R5.c, as a backlog had not drained in 30 s |
| with the first change | 199 | 11% | R4, R6.b, R9, R36 |
| with all | 62 to 96 | 2.1, 4.2, 6.4 and 10% | R6.b in three runs, and R4 and R9 in one each |
| with all, and 1 GiB heaps | 65 | 2.3% | |

**What was left** For about 8 s after the cut the cores are still 95% busy, with the backlog and with shipping it to three more disks or six. Calls at those nodes run out of time.
Two things were not tried: pacing all the backlogs of a host together, and commits of under 2 MiB, since a larger array takes a whole region of the heap, and each commit is copied about a dozen times.

**Second fix** The backlogs of a host now share [one link](../link-flow.md), and a copy is no longer sent a state again for its silence.
In six runs, five of them with all cores busy with other work, R4, R6.b, R9 and R38 held each time. Two broke R5.a, by a fault of [another change](KN22-tentative-updates-are-refused-when-a-region-outruns.md) that was then mended.
The last two were of the final code, and had other changes to shipping too. No run of the code before was made beside them.

**Cost** A node with under 2 GiB of heap ships at most a 64th of it in a round trip. A spare takes a round trip longer to take over a large backlog.
So does a sequencer that has lost what it received, unless its host has changed.

**The late verdict in `regions` was none.** The update had been confirmed at 44.0 s. At 94.4 s its key was sent again, to a region that had joined since, which gave a new receipt.
That one had the first outcome 0.8 s later. The judge counted from the update's first receipt, which was [its own bug](P4201-the-check-timed-a-receipt-from-another-ones-call.md).

**Test** `LargeUpdatesTest`, `LateGateTest` and `ShipperWindowTest`. None shows JRaft's buffers, or the share of the heap. The rest needs real cores, and only `./tern promises large` shows it.
The wait at the gate that comes with it is in `SlowShippingTest#norDoesAVerdictFromAbroad`, which is expected to fail.
