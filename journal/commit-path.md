# What a loaded region costs before it serves anything

## The problem

A region of three nodes took 0.8 cores as soon as it had any load. A bare C program with the same messages and syncs takes 0.23. At a tenth of the peak that was over half of all CPU.

We cut `peak.toml` to one region at 12,000 calls a second, with a quarter of its actors and no fault. After 30 s we read each thread's CPU time and wake-ups from
`/proc/PID/task/*/schedstat` for 23 s, and profiled with async-profiler. Nodes and generator shared four virtual cores of a busy machine, whose speed changed by half within
minutes. So CPU compares only between runs made side by side. Wake-ups and shares of a profile compare anyway. The JIT is left out throughout.

| threads | share of CPU | of that, kernel | wake-ups a second |
| --- | --- | --- | --- |
| host loops | 50% | a fifth | 3,582 |
| store loops | 20% | half | 3,090 |
| logs | 12% | three quarters | 3,535 |
| applying | 5.5% | a seventh | 401 |
| cold reads | 2% | a quarter | 252 |

A round of replication wakes threads about 32 times, and 15 of those are the three syncs. On the store's loop, no method of Tern or JRaft that makes no system call had over 0.4%.
So there is little to take out of a round, and what counts is how many there are.

## A long beat

[A fixed beat of 6 ms](wake-ups.md#the-beat-went-back-to-4-ms) was dropped once, because it also took time from calls that had none to spare. `CommitPacer` now doubles the beat to 8 ms
only while both of these hold. Hosts on either beat still meet on every long one.

- **Commits are prompt.** Under 2% of the last few hundred took over 10 ms, and the store is neither slow nor distant. A call that waits 2 ms in its client, 8 for the beat and under 10 for its commit is on time.
- **Waiting gathers calls.** Callers who wait for their answers fall into step with the beat, and a longer one would halve their rate. They send nothing while a commit is in flight, which is how they are told apart.

Reads gain too. They ride on a commit only if it is likely to be confirmed within a beat, and commits of 3 to 5 ms were not.

| in turn | wake-ups a second | of the store loops and logs | written to the disk, MB/s | p50 / p99, ms | updates on time |
| --- | --- | --- | --- | --- | --- |
| 4 ms | 12,534 | 6,625 | 48 | 6.4 / 14.1 | 99.86% |
| long beat | 8,216 | 3,627 | 29 | 8.6 / 15.0 | 99.96% |

These took 1.54 and 0.92 cores. But the first was profiled, and threads that had not changed were also a third cheaper in the second, so **the gain in CPU is not established**. By the profile it is about a fifth.

**On a starved machine it gains next to nothing.** These pairs ran side by side at 6,000 calls a second each, with two clusters on the four cores and a disk whose control had a p99 of 9 to 11 ms. All missed rule 7.

| pair | cores | updates on time |
| --- | --- | --- |
| 4 ms; long beat, with other changes of the same day | 1.10; 1.07 | 66%; 63% |
| a fixed 8 ms; long beat | 1.06; 1.08 | 67%; 72% |
| a fixed 8 ms; the same with [a leader that waits 3 ms for late hosts](commit-path-patience.diff), which is not in use | 1.05; 1.06 | 86%; 86% |

Even with a fixed 8 ms the logs woke 3,000 times a second, so hosts that are kept waiting probably miss each other's rounds. One cluster alone on that disk made 250 rounds a second, as at 4 ms.
With its data in memory it made 167 for ten seconds and then up to 240, where the long beat needs 125. [The causes were found later](one-round-a-beat.md).

It costs the average call 2 ms for each commit that it waits for in turn. On a machine with a load average of 60 to 120, the logs woke 2,569 times a second where the long beat alone needs 1,900, so part of the gain goes when cores are short.

## Marks

With five regions, [the witnesses](witnesses.md) took 12.7% of all CPU, against 2.4% in one. Each region had one node and 2,400 calls a second. A shard that was written to asked four regions once a second and
was asked by four, and each question and answer carried a new mark to be saved. After each note, and in each round of 100 ms, it went over all its witnesses and their quorum.

A shard is now *settled* once it is trusted, every region has answered, and no handover waits. It then looks at the other regions only when a note is due. It asks no answer of a region that has shown a new mark since the last note,
because that region's next note says what it holds anyway. **That took the share to 7.6%.** Marks leave as often as the rule says. Answers had also carried them, so a witness's mark was often only half a second old, and is now up to a second.

## Beside a noisy process

Four processes each took a tenth of one of the four cores, in bursts of 5 to 35 ms. With the long beat, 99.65% of updates and 99.76% of reads were on time, and every window passed.
That is kinder than a hypervisor's steal, since the kernel can see these processes and move threads away.

**Short scheduler slices gained nothing.** From Linux 6.12 a thread may ask for a short slice, and then takes the core as it wakes. We expected that to shorten each of a commit's eight hand-offs.
With 0.5 ms in place of 2.8, 99.67% of updates were on time, the p99 was 16.6 ms against 17.2, and the host loops waited just as long for a core. [The code](commit-path-slices.diff) is not in use.

## Not built

The gains are estimates from the profiles above, and from one of 110 s with all of a region's 800,000 actors.

| change | would save | why not |
| --- | --- | --- |
| Keep the third replica a few rounds behind | about 5% | Each commit would wait for the slower of two syncs. The long beat buys more with the same slack. |
| Apply and answer on the store's loop | 2 of a round's 32 wake-ups | Applying may wait for a fold, and the loop must not. |
| A mark for each lane, and not each shard | most of the 7.6% | Shards change hosts, and each region deals them differently. It needs a new argument for every rule of the witnesses. |
| Save others' marks only with a shard's own writes | 1 to 2% | More of the last updates could go unmissed after a power cut of both regions. |
| Merge past the page cache | up to 2% of merging's 4.2% | The snapshot reads each new file twice, and cold reads want it too. |
| One copy of a commit in place of four | under 1% | |
| Cold reads that skip the store's loop | 1 to 2% | Readers take 3.8%, half of it in RocksDB. |
