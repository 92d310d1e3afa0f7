# Results are stored where they are wanted

A sequencer logged every result, 40 bytes an update, with at most 1 MiB on its way. So it ordered some 25,000 updates for each commit latency ([L63](bugs/L63-the-hot-lobby-refuses-millions.md)).
A confirmed update's result must still be delivered after any crash.

| option | outcome |
| --- | --- |
| Log only ranges, and keep results in memory | A crash loses results. |
| Send them to the region's memory first | A power cut loses them. |
| Run the updates again after a crash | Needs every region's journal, and the old code. |
| A fixed window of 16 MiB | The home region's players wait behind it. |
| **A window that widens while commits get no slower** | Kept, for the home region's results and for those of a region that does not answer. |
| **The region stores them before they are confirmed** | Kept, for busy regions. It adds a round trip to a hot actor's confirmations, and the same bytes are written, in other logs. |

A page that is sent ahead may be taken back, and another sent for the same positions, even by another host. So it is stored under its sender's ticket, and counts only once a confirmed page names that ticket and its checksum.

Waiting a round trip for each save would idle the sequencer. So a save is now of a checkpoint, which the ordering thread encodes between two batches before it goes on.
That also ended the waits for the loop after each 8 ms, and for the staging of a large state. A save with letters still needs the running state. Ordering then stands still, and the next save's results are logged at home.

## Figures

Three regions of one node each, on four shared cores with the generator, and data in memory. A lobby of 1 MiB took 120,000 updates a second, a fifth of them at home. Its home was cut off for 35 s, and then its commits took 200 ms. One run each.

| | ordered a second | home log, MB/s | refused |
| --- | --- | --- | --- |
| before | 135,000 | 13.5 | 724,424 |
| after | 600,000, which is six times the far regions' rate and all that they send | 9.0 | 0 |

To find the ceiling, the backlog was 8 million, the limit on a region's rate of sending was lifted, the load fell to a twentieth at the heal, and commits took 130 to 160 ms.

| | ordered a second | home log, MB/s |
| --- | --- | --- |
| all but the results ahead, so with the widening window | 500,000 | 26 |
| all | 940,000 | 5 |
| all, with one of the four cores kept for the ordering thread | 960,000 to 1,220,000 | 5 |

The thread took 0.44 µs an update, half of it in the actor's method, so its roof is 2.3 million. Without its own core it always had work, and lacked CPU.
With one it was idle a fifth of the time: a batch holds its room from its credit to its checkpoint, and 67 MiB was too little.
Credit may now take three quarters of the room and not half, and a region may be owed more. That was not measured.

## What failed

- At first only the home log had a window. `LongBacklogTest#theHomeRegionsPlayersAreServedWhileABacklogDrains` failed 35 calls. It passed once each region's store had a window too, and a window compared itself with its quickest round and not its first. We did not try these apart.
- With a state of 4 MiB, the sequencer's only node was killed in the drain. No rule of safety broke and the throttle refused nothing, but rules 8 and 9 were missed, and the generator fell behind.
- A run of nine nodes with `lobby.toml`'s four faults and 100,000 updates a second was overloaded on four cores before its first fault, and was stopped. It shows nothing.

## Only when they are late anyway

With standbys, the lobby at 0.5 confirmed in 2.0 s at p99 with no fault, where 1.5 s is the limit. Singapore and Sydney each sent 75,000 a second, and each region had one node.

| change | p99, ms |
| --- | --- |
| none | 1,999; 2,040 |
| `PushWindow` never shuts | 1,679 |
| results are always logged at home | 1,983 |
| both | 1,352; 1,401 |
| **as built**, on a busier machine | **1,450** |

The first four rows were crude switches on `c06151e8`. A probe and its answer each waited at a standby's gate, so a wide link counted as thin a quarter of the time. And the sequencer waited for far results 87% of the time.
Now a push is timed from when it leaves the gate, and the answer passes none. Results go ahead only for updates that are 2 s old, or while the home's window is full.
In that one run, Singapore still had a window with 98.0% in time, where 99% is needed.

## A window that times only the store

In a drain, far regions' windows for results were full three quarters of the time. Each widens only while its round trip does not grow, and that included the far region's wait for its own standby, which was the slow home.
So a copy whose acknowledgement must wait at its gate first says that the page is written, which opens the window and secures nothing. The windows were then full 10 to 60% of the time, in one run on starved cores.

A region that was once late with a page had its results logged at home for 10 s, which on a slow home held the drain to a third. That now begins at 1 s, and doubles if it happens again. This was not measured alone.
