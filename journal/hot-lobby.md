# The hot lobby, the hot player, and the size of an idle actor

## The lobby: where it stands

**lobby.toml does not pass at scale 0.5 on one machine.** Steady, 375,000 updates a second are carried with 99.9% of
tentative answers on time. What misses is listed at the end. All figures are from a quiet virtual machine with 32 cores
and one disk for all 15 nodes, one run each. The first three runs used shortened files.

| run, at scale 0.5 | lobby updates on time | single-instance calls on time | confirmed p50 / p99, ms |
| --- | --- | --- | --- |
| short commits and turns, before the store's folds were paced | had not ended after 420 s | | |
| with paced folds; all faults; profiled | 78.6%; the generator fell 6 s behind | 68.7% | 436 / 8,716 |
| packed redo log, flat observations, memory touched first; no faults; G1 | 99.89% | 74.4% | 315 / 1,098 |
| the same with ZGC | 99.95% | 88.5% | 309 / 1,008 |

The whole file, with ZGC, gave no verdict, so only its progress lines are known. They count all calls together.

| time | on time | succeeded |
| --- | --- | --- |
| steady, 40 to 80 s | 99.76 to 99.98% | 100% |
| slow storage and recovery | 97.6 to 99.6% | 99.85% or more |
| steady, 115 to 130 s and 160 to 180 s | 91.8 to 98.5% | 100% |
| the kill in Virginia | 93.2%, then 99.6% or more | 100% |
| the kill inside the partition | 83.1%, then 99.8% | 96.9%, then 99.95% |
| 225 to 255 s, around the healing | 0 to 40% | 89.7% at worst |
| the stampede, 800,000 calls a second | 91.9 to 98.9% | 100% |

After the stampede one node exited by itself, and calls were still open 30 s later. Its log was not kept, so the cause is
unknown. The disk was taking 500 to 900 MB/s with no load left, which points to the outcomes described below.

## What was changed

The first five came from counting bytes, went in together, and have no separate figures. At one save every 64 ms the
replicas would have written about 440 MB/s, in entries of up to 2 MB that every bystander's commit waits behind.

- **Fewer saves.** The sequencer pauses 1 ms for each 4 KB of state written, up to 250 ms. It saves at once when one
  region has 768 KB of verdicts, which bounds that region's turn and lets a backlog drain.
- **Verdicts are written ahead** in pages of 32 KB, and count only once a saved header covers them.
- **No wasted delta.** After a search fails, the next 15 large saves skip it.
- **Short turns.** Verdicts leave 2,048 at a time, a backlog 512 KB at a time, and large pushes 1 ms apart.
- **More credit**, 12 MB a region. The 4.8 MB before allowed, by calculation, 190,000 updates a second from the farthest.
- **A packed redo log.** The sequencer kept four objects for each unsaved update, for the collector to copy.
- **Flat observations.** One thread of the bench checks all of a hot actor, and took 0.51 cores at 385,000 updates a
  second, mostly in what looked like cache misses. Before this change the generator collapsed in the stampede; after it,
  and with the machine's memory touched before the run, it kept up. We do not know which of the two did it.

## What failed

- **A copy with no pause of its own.** It seemed enough that the sequencer pauses. But a copy writes all unacknowledged
  outcomes with every save, and in a catch-up it saved back to back: the disk took up to 990 MB/s. It now pauses by the
  size of its header. That fix came after the last large run, and is unmeasured.
- **Reusing every old log segment**, to delete none and fill none with zeros. Steady writes were 400 to 520 MB/s, against
  390 to 550 before, and the stalls stayed. Dropped.

## The bottlenecks that remain

1. **The one disk.** It takes 400 to 550 MB/s, about twice the 250 MB/s that we calculate for the logs. Every 20 to 40 s all
   five regions stall in the same seconds (p99 150 to 330 ms for 3 s, with 10% iowait). That fails single-instance calls,
   which wait for a commit; tentative answers do not notice.
2. **G1 on the sequencer's node**: young pauses of 14 ms at the median and 30 ms at p90. Outside the disk's stalls,
   Virginia's p99 was about 22 ms with G1 and 14 ms with ZGC, which cost 9% more CPU.
3. **Outcomes are rewritten whole**, and nothing but the clients' floors bounds them. They should be pages under keys of their own.
4. **The sequencer's loop** was 75% busy under the profiler: 44% of that ordering (27% in the actor's own method), 21%
   its region's calls. A quarter of it was array copies.

## One single-instance actor

`workloads/hot-player.toml` passed untuned: 99,978 confirmed updates a second on 1.19 server cores, p50 5.0 ms, p99 15.7 ms,
99.59% on time. One run, on twelve busy cores. All the updates of one commit share one encoding and one write.

## An idle actor

`--measure-heap` divides all growth of the heaps by the actors, fixed buffers too, so we took the slope between 200,000
and 1,000,000 players. Each has a body of 200 bytes and encodes to about 218. The slope still includes whatever more of the
log the three replicas hold in memory.

| idle actors are kept in | bytes each at 200,000 | at 1,000,000 | slope | beyond the state |
| --- | --- | --- | --- | --- |
| one array each | 822 | 524 | 450 | 232 |
| blocks of 128 bytes | 1,066 | 585 | 465 | 247 |
| blocks of 64 bytes (dropped) | 1,093 | 580 | 452 | 234 |

By that measure the target of 200 is missed. One node's heap grew some 45 MB more than each of the others', probably the
store leader's buffers. On the other two, byte and integer arrays grew by 413 bytes for each of a third of the actors, or
195 beyond the state: three blocks and the table. The blocks also hold the key and the last update's outcome.
