# Fewer wake-ups and packets a call

## The problem

`peak.toml` at 0.2 made 12,936 calls a CPU-second on `687bd790`, where the target is 15,000. Its 15 nodes took 9.3 cores and woke 78,000 times a
second. A profile with the kernel's stacks showed about a fifth of all CPU in going to sleep and waking others, which is over 20 µs a wake-up.
The rest was flat, and the hottest lines of Java were mostly first touches of memory.

We then counted what woke each loop, in the peak cut to two regions. These figures are for one node and one second, in which it took 8,000 calls.

| what woke the host's loop | times | what woke the store's loop | times |
| --- | --- | --- | --- |
| a client's calls | 476 | another replica | 463 |
| the store: a commit, a fence check or a read | 653 | a host's commit, check or read | 497 |
| the beat | 226 | the log's and the applying thread | 225 |
| other timers | 346 | a reading thread | 282 |
| another region | 152 | timers | 90 |

**Bytes were not the problem.** Updates were already stored as deltas, and a call committed 220 bytes on average. Nothing here changes that.

## What was built

- **Reads ride on the commit of their beat** (`ReadGate`). A fence check of their own cost each beat two answers from followers, a reply to each host and a write to each
  client. A commit checks its epochs anyway. If it is not confirmed by the next beat, the reads get a check after all, and they do not ride while
  commits are slow. So a read again waits for other actors' syncs, which [it had ceased to do](beat.md), but for one beat at most.
- **A beat of 6 ms,** which is a third fewer rounds of replication than at 4 ms. [It did not stay](#the-beat-went-back-to-4-ms).
- **A timer of 10 ms or more may be 2 ms late** (`TimerSlack`), so that on a busy loop it runs in some message's turn.
- **Cache misses overlap.** `CallPrefetch` finds the idle actors of up to 32 calls a step at a time before any of them runs. `MemtablePrefetch` does the same for a commit's writes.

## Measurements

Our virtual machines of 8 cores changed their speed by half within minutes: one build made 17,540 calls a CPU-second on one and 11,540 on another. So the two
builds of each pair ran **at the same time on one machine**, each with its own loopback. That makes the CPU figures comparable. It also crowds the machine, so many of
these runs missed rule 7 on both sides. *Old* is `687bd790`. *All* includes the patient loads that were later removed (see below), which had little to do in
one region, and were not in force in the last two pairs of the peak, or in `players.toml`. Each cell has the first build's figure, and then the second's.

`peak.toml` cut to one region, with a region's load at 0.2 (24,000 calls/s), a third of its actors and no faults:

| pair | calls a CPU-second | packets a call | wake-ups a call | p50, ms | p99, ms | updates on time, % |
| --- | --- | --- | --- | --- | --- | --- |
| old; riding and loose timers | 14,204; 13,985 | 0.43; 0.35 | 0.52; 0.50 | 4.0; 5.7 | 10.6; 11.9 | 99.98; 99.97 |
| old; all but the beat | 12,631; 12,994 | 0.43; 0.37 | 0.54; 0.50 | 4.6; 5.5 | 12.1; 12.9 | 99.86; 99.92 |
| a beat of 4 ms; of 6 | 13,894; 15,254 | 0.33; 0.27 | 0.49; 0.38 | 5.3; 6.4 | 13.8; 15.0 | 99.79; 99.81 |
| at 6 ms, no riding; riding | 16,631; 17,542 | 0.35; 0.27 | 0.40; 0.37 | 4.8; 5.9 | 12.3; 12.6 | 99.96; 99.96 |
| **old; all** | 19,888; 22,391 | 0.43; 0.27 | 0.53; 0.39 | 3.6; 5.1 | 8.9; 11.0 | 100.00; 100.00 |
| **old; all** | 12,927; 14,720 | 0.43; 0.27 | 0.52; 0.37 | 4.7; 6.6 | 12.6; 14.8 | 99.90; 99.85 |
| **old; all** | 12,168; 13,723 | 0.42; 0.27 | 0.53; 0.39 | 4.5; 6.8 | 12.0; 14.8 | 99.95; 99.84 |
| old; all, with syncs of p50 2 and p99 15 ms | 12,496; 13,224 | 0.34; 0.30 | 0.45; 0.38 | 6.1; 7.8 | 20.9; 21.4 | 97.26; 97.10 |

With those slow syncs, 99.80% of the old build's reads were on time, and 99.62% of the new one's. The bench gives no p99 for reads alone.
The loopback carried 960 to 1,000 bytes a call in all these runs. The first pair shows no gain from riding and the fourth shows 5%, so its worth in CPU is uncertain; its saving of packets is not.

`players.toml` at 1:

| pair | calls a CPU-second | packets a call | p99, ms | updates on time, % |
| --- | --- | --- | --- | --- |
| old; all but the beat | 50,286; 53,184 | 0.117; 0.089 | 18.7; 17.5 | 99.09; 99.47 |
| at 4 ms, no prefetching; prefetching | 50,686; 52,735 | 0.089; 0.089 | 15.3; 15.7 | 99.49; 99.53 |
| **old; all** | 49,506; 55,180 | 0.117; 0.075 | 15.2; 19.5 | 99.47; 98.99 |
| **old; all** | 48,482; 60,512 | 0.119; 0.073 | 12.5; 17.7 | 99.92; 99.47 |
| `db48508`; all | 62,413; 57,896 | 0.065; 0.075 | 16.5; 33.3 | 99.64; 94.80 |

The figure of 60,512 is too good: that run's logs woke only two thirds as often as usual, so one follower probably took no entries. We kept no logs of it.
The bench put the 94.80% mostly down to a lagging generator. In a second pair with `db48508` the machine was overloaded. The p99 was 93 ms for it and 51 for the new build, and they took 1.63 and 1.68 cores.

**The gain is about an eighth of the CPU and over a third of the packets, and it costs 2 to 3 ms at the 99th percentile, or 4 to 5 in `players.toml`.** On these
crowded machines a few more calls were late, too. Most of the gain and of the cost comes from the beat, which is a setting.
Between zones there is no time to spare, so `CommitPacer` shortens the beat where the replicas are distant (`b575840e`).

The whole peak at 0.2, on 32 cores, made 20,455 calls a CPU-second on `a6553e8b`, in one run. That includes other changes of the same day, and is far more than these
pairs explain, so the machine may also have been faster. `players.toml` at 4 is in [the results](../docs/results.md).

## What failed, and wrong guesses

- **Patient loads** (`92025cc8`, since reverted). A message of reads wakes four threads, and carried under two reads. So loads of dormant actors and look-ups in the directory
  waited 10 ms for company, once a shard had been held for a minute. With two regions the reading threads then woke 889 times a second instead of 1,443, and took
  0.19 cores instead of 0.26, in runs that were not side by side. But the whole peak missed 2 windows of 1,149, both by calls to actors that were still not loaded 90 to 130 s after their shard had moved.
  We had guessed that a minute warms a shard. An actor that is seldom called stays cold far longer, so a longer guess would only have hidden the fault from this workload.
- **We expected the CPU to fall with the wake-ups.** Without the longer beat, a sixth fewer packets gave between nothing and 3%.
- **Running a beat's calls together,** so that each path of code is fetched once. As an upper bound we had the clients send every 4 ms instead of every 2. That made 13,401
  calls a CPU-second beside 13,397, so we did not build it.
- **The JVM's usual limits on inlining** made 14,694 beside 15,542. The loops cost the same, and the compiler more.
- **Huge pages for native memory** made 13,049 beside 12,631, but that run also had a third fewer wake-ups of its readers. We left it.
- **Code that is not yet optimized** is only 4% of the samples after a minute.

## Not done

The watchdog and the stall watch take 2.5% of the CPU at this load, in 300 wake-ups a second on each node. Slowing the first would stop runaway code less surely, and slowing the second
would hide short stalls. They could share one thread. Each sync wakes the log's thread five times, of which one is the bench's added delay, and one is for the inode on a file system with no journal.

## The beat went back to 4 ms

It has since come to [double while commits are prompt](commit-path.md).

With the longer beat, [players over WebSocket](sockets-again.md) missed the latency target in five runs of five, where they had mostly met it, and rolling restarts were no better.
So we ran `players.toml` at 4 with each beat in turn, on 32 cores that were also compiling now and then. Every run passed.

| beat | calls a CPU-second | p99, ms |
| --- | --- | --- |
| 4 ms | 136,664; 121,708 | 8.7; 9.3 |
| 5 ms | 123,119 | 11.0 |
| 6 ms | 142,710; 119,455 | 11.4; 13.7 |

At this load the longer beat saves less than like runs differ, and takes 3 or 4 of the 20 ms that a call has. At the peak it saves a tenth of the CPU, but there it is stalls that fail
a run, and not the CPU. **The default is therefore 4 ms.** The figures above this section that are marked *all* were taken at 6. [Later runs of the peak](one-machine.md#the-peak) put this choice in doubt.
