# The peak: what a call costs when each node sees few

## The problem

`peak.toml` at scale 0.2 cost 79 µs of CPU a call, where `players.toml` costs 11. Each of its 15 nodes sees only 8,000 calls
a second, of a dozen kinds. A profile of four nodes, as shares of all their CPU:

| host loop | store loop | applying | log | folding | reading | optimizing compiler |
| --- | --- | --- | --- | --- | --- | --- |
| 46% | 17% | 10% | 10% | 5% | 5% | 3% |

It is flat. The actors' own busy work is 8%. About 30% is system calls and wake-ups, which grow with the number of rounds and
not of calls. Much of the rest is code and data that have left the processor's caches since the last turn.

Unless it says otherwise, a figure below is one run of a shortened `peak.toml` at scale 0.05, on a virtual machine of 8 cores.
Those machines differed by a third, from each other and from one quarter of an hour to the next. So each comparison
names its machine, and differences under a tenth mean little.

## The compiler

On 8 cores the first minute was lost to 15 JVMs compiling the same code, and often the first steady window with it.

| flags | machine | optimizing compiler, CPU s by t = 85 s | on time at t = 10 s | server cores |
| --- | --- | --- | --- | --- |
| none | A, B, C | 367, 305, 227 | 30%, 36%, 64% | 6.16, 4.26, 3.92 |
| no betting on unseen branches (`PerMethodTrapLimit=0`) | A | 223 | 43% | 4.96 |
| **less inlining** (`FreqInlineSize=120`, `InlineSmallCode=1000`, `MaxInlineLevel=9`) | B | 122 | 90% | 3.91 |
| both | C | 86 | 99.8% | 3.65 |
| both, and no loop optimizations | D | 118 | 78% | 4.95 |
| no optimizing compiler | D | 0 | 99.99% | 5.46, and missed rule 7 |

Less inlining is now the default. We first took both, and then found that without its bets the compiler's code made the loops of
`players.toml` 17% dearer (1.14 cores against 0.97). With no optimizing compiler, `ownership.toml` took 4.8 and 5.1 cores and
missed by far, against 2.6 and 3.3 with it, though on different machines. So the bench keeps it from 500 calls a second a node.

JDK 25's ahead-of-time cache was not tried. It holds profiles but no compiled code, and needs a training run for each set of actors.

## The beat

| time between commits | machine | server cores | the log's threads, wake-ups a second |
| --- | --- | --- | --- |
| 4 ms | A | 4.91 | 19,000 |
| **6 ms** | B | 4.38 | 13,200 |
| 8 ms | D | 3.95 | 9,700 |

On one machine, `players.toml` at scale 1.5 took 2.07 cores at 4 ms and 1.93 at 6, and its p99 went from 9.9 to 11.2 ms.
We took 6. At 8, a call that just misses a beat and then meets a slow sync has too little of its 20 ms left.

A beat that shortens when commits slow down was considered, and not built: on a crowded machine they slow down for want of
CPU, and more rounds would make that worse. The bench instead shortens it for a workload with tighter deadlines or slower disks,
and across machines.

The bench's clients had waited twice, for the next whole millisecond and then for their linger. They now make and send their
calls in the same turn, every 2 ms as before.

## Naps: built, and taken out

A host's loop woke 1,450 times a second. Most calls wait for the beat anyway, so we let a busy loop sleep through their
arrival, and read its sockets every 2 ms. We expected to save a tenth.

| | host loops, cores | wake-ups a second | store loops and logs, cores | all |
| --- | --- | --- | --- | --- |
| machine C, no naps | 1.69 | 21,600 | 1.23 | 3.65 |
| machine C, naps of 2 ms | 1.56 | 9,000 | 1.58 | 4.02 |
| `players.toml` at 0.3 from 32 clients, no naps | 0.69 | 5,400 | 0.29 | 1.20 |
| the same, naps of 1 ms | 0.68 | 3,200 | 0.30 | 1.15 |
| the same, naps of 2 ms | 0.65 | 1,900 | 0.32 | 1.12 |

A wake-up proved to cost only about 10 µs; the reads and writes stay. And a host that has calls to run when its beat comes commits
late, so the leader split the region's commits over two rounds. The median call took over a millisecond longer.

## Other things tried

- **Patient messages.** A copy's batches, pushes and acknowledgements now wait up to 30 ms for a write to another region, and
  forwarded calls 10 ms as before. By calculation that halves those writes on a small cluster. It was not measured alone.
- **Short scheduler slices** (`sched_setattr`, 0.5 ms) for the loops and the log, so that they would get ahead of compilers and
  starting JVMs. On two overloaded machines, player updates on time were 36% and 82% with them, and 44% and 89% without. Dropped.
- **Huge pages for native memory** (`glibc.malloc.hugetlb=1`). One run made 17,260 calls a CPU-second at scale 0.15, and we took it
  for a gain. A repeat made 13,469, and a run without it 13,823. It had been the machine.
- **Two loops or three** for `players.toml` at scale 4, on 16 cores: 105,899 calls a CPU-second with a p99.9 of 21 ms, against 99,005
  and 15 ms. The bench now reckons loops from what the calls cost, and takes two.

## A region that leaves

`ownership.toml` at scale 0.2 missed only rule 8, and only in the leave: for 22 s up to 44% of calls were late, in every region.
Each host gave up 16 pages of actors at a time, 2 MB, and calls in the heir waited behind commits of that size. It was done in 27 s
of the 90 that it had.

A fixed slower pace would have left a larger region unfinished when its machines are destroyed. So `host.leave_s` says how long
there is, `EvacuationPacer` starts a few handovers every 3 ms to fit that, and a host that falls behind hurries. On 16 shared cores, one run each,
the share on time in each 5 s of the leave was 83 to 97% before, and 98.1 to 99.8% after. The leave took 46 s instead of 26, and that run still missed rule 8,
with 98.8% of bystanders on time over all. The pace was then lowered by another fifth.

## Reads that all went to the leader

A read of a shard that had just been written went to the group's leader, since a follower would be behind. At scale 1 every shard
has always just been written. On five sites the leaders' reading threads took up to half a core, and most followers' next to none.

But the actor being loaded is idle by definition. `RecentWrites` now remembers the last batch that wrote to each of 64 buckets of a
shard's keys, and a read asks only for that batch. It does so only for an epoch of which it has seen every batch.

## Other loads

These are variations of `players.toml` on three nodes, one run each, to see whether anything depends on its shape.

| load | calls/s | µs of server CPU a call | |
| --- | --- | --- | --- |
| cold: 2 million actors of about 1 kB, a tenth of them live, called almost evenly | 30,000 | 69 | passed; a quarter of the CPU is RocksDB's reads |
| 32 clients that each send every millisecond | 30,000 | 40 | passed |
| HTTP: 450 connections with one request open on each, on a busy machine | 53,000 | 30 | a quarter of the CPU is writes to sockets |
| large states: median 20 kB, p99 200 kB, up to 1 MB | 20,000 | 53, 59 | **missed** on both machines, with pauses of up to 340 ms |
| the same, after the change below | 20,000 | 47, 47 | passed on both, p99.9 12 ms |

**Large states.** An actor over 16 kB stayed decoded for 2 s after each call, in up to a sixteenth of the host's memory. Most were
not called again in that time, and the collector copied them all, which took 0.2 cores. Now they stay for 150 ms, in 8 MiB a loop.
The places go to those that are called most, and the collector takes 0.02 cores.

## An idle actor

Idle actors lay in chains of 128-byte blocks, and wasted half a block each. They now lie in cells whose sizes are 16 bytes or a
sixteenth apart. Sized cells usually strand memory when sizes drift. Here the last item of a size fills any gap, so none is stranded.

`--measure-heap` with `players.toml`, whose bodies have 200 bytes and encode to about 218:

| actors | 200,000 | 1,000,000 | 3,000,000 |
| --- | --- | --- | --- |
| growth of all heaps, bytes an actor | 1,228 | 587 | 441 |
| slope from the column before | | 427 | 368 |
| beyond the state | | 209 | **150** |

The first slope was 247 beyond the state with blocks. It includes buffers of the store that are still filling; the second
does not, and was not measured with blocks. The 150 bytes hold the key, the last update's outcome, and the tables that find the actor.
