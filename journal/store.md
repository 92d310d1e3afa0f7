# The store

Every figure of ours here comes from one 32-core machine that was busy with other work, with a load
average between 15 and 125. CPU figures repeated within about 15% unless said otherwise. Delays did not,
so the load is given beside them.

## Which engine

The store must confirm a fenced batch in a few milliseconds, survive a lost disk, fail over in under a
second, and need nothing installed. Throwaway trials made before this code (three replicas of two cores,
200-byte values, mostly single runs) ranked the candidates:

| engine | most writes/s | CPU µs a write, all replicas | stall when a node dies | against it |
| --- | --- | --- | --- | --- |
| JRaft + RocksDB | 85–102k | 47–52 | 0.4–0.6 s | needs a guard for old disks |
| Ratis + RocksDB | 101–134k | 35–41 | 0.5–1.0 s | 414 µs for a one-write entry, against 99; served a stale "linearizable" read |
| PostgreSQL, upsert | 57–101k | 31–51 | needs a failover manager | tails of seconds at checkpoints |
| PostgreSQL, packed log only | 220k | 12 | the same | folding not counted |
| PostgreSQL, one UPDATE a write | 6k | 350 | the same | the cost |
| BookKeeper, log only | 361k | 7 | 0.08 s | needs ZooKeeper, and a second store for reads |
| Cassandra, packed LWT | 65k | 77 | 0.5 s | 5 GB a node, p99 769 ms |

We took JRaft and RocksDB: they run inside the node, small entries are cheap, and the read barrier was
right. The trials also said where the cost lay. Applying each write to RocksDB took about 40% of the
CPU, and every engine that only logged was several times cheaper.

## Applying each write, or folding later

We built both, behind `Tables`.

- **Direct** turns each entry into one RocksDB write batch, with no write-ahead log.
- **Folded** keeps the net change to each key in memory, and later writes it out as one sorted file for
  RocksDB to adopt. No memtable is involved. The keys and values are outside the heap in chains of
  128-byte blocks, with one `int[]` a shard as their index, so the collector has nothing to trace or copy.

`WritePathBenchmark` feeds one replica an entry every 2 ms for 40 s, with snapshots, and 256 MiB of
memory. The two paths ran side by side. CPU is the whole process's, so it includes compaction, the
collector and the compiler. The first run was of the first version, and the second of this one.

| traffic | path | µs a write, two runs | entry's delay, p50 / p99 ms, load about 15 | the same, load about 90 |
| --- | --- | --- | --- | --- |
| 120,000 puts/s of 300 B on 200,000 Zipf keys | folded | **1.8, 1.8** | 0.34 / 0.57 | 0.71 / 76 |
| | direct | 7.5, 6.7 | 1.7 / 102 | 1,814 / 2,729 |
| 10,000 appends/s of 200 B on a million 1 KiB values | folded | **15.7, 5.0** | 0.18 / 0.90 | 0.16 / 4.6 |
| | direct | 21.5, 20.6 | 0.42 / 1.5 | 0.40 / 5.6 |
| 1 MiB 15 times a second, and 30 MB/s of short-lived keys | folded | **7.8, 7.1** | 0.21 / 2.6 | 0.28 / 10 |
| | direct | 9.3, 9.1 | 0.26 / 2.2 | 0.29 / 10 |

The folded figure for appends differs threefold between its runs. A run holds only one fold, so it
probably depends on whether that one sets off a compaction. It needs a run of many minutes.

`StoreBenchmark` runs three replicas and their caller in one process, with real sockets and fsyncs. CPU is
for all of them together.

| | path | µs each | p50 / p99 ms | load |
| --- | --- | --- | --- | --- |
| 120,000 writes/s | folded | 13.6 | 3.0 / 38 | 30–40 |
| | folded | 11.4 | 3.9 / 40 | 70–90 |
| | direct | fell behind by 5 s, and commits failed | | 40 |
| 100,000 reads/s | folded | 8.2 | 1.8 / 5.7 | 70–90 |
| 200,000 claims/s | folded | 18.7 | 12 / 299 | 70–90 |

Folded is the default: a quarter of the CPU on hot keys, and never dearer. It pays by replaying up to one
snapshot's worth of log at a restart. Direct stays behind `store.write_path`. The p99 of 40 ms for writes
is over the 20 ms that a call has. We do not know how much of it is the shared disk and cores, and it
must be measured again on a quiet machine.

## What went wrong on the way

- **Claims first cost 40 µs, and fell behind at 200,000 a second.** Each is a RocksDB miss. We blamed the
  Java binding's way of reporting a miss, and asked `keyMayExist` first. Side by side, that changed
  nothing (3.8 against 3.8 µs on the applying thread), so it is gone. What helped was keeping bloom
  filters whole in memory instead of in cached partitions, and compacting the directory in tiers. One
  replica's CPU for a claim, in µs:

  | | 5th million | 9th million |
  | --- | --- | --- |
  | partitioned filters, leveled | 15.6 | not reached in 75 s |
  | whole filters, leveled | 8.3 | 12.3 |
  | whole filters, tiered | **5.0** | **5.5** |

  So filters grow with the data, at 1.25 bytes a key. We have loaded 10 million names, not 43. A region's
  shards stay leveled, because tiers may triple the disk and their values are large.
- **A folded file was not in the page cache.** `fincore` showed 0.4 of 34.6 MB: RocksDB's file writer evicts
  what it writes. Those are the rows that a failover reads first, so the fold now reads the file back.
- **Tombstones were first dropped at the fold.** Reading how the outbox is scanned showed that a quiet
  overlay could gather hundreds of thousands in one shard, for a takeover to sort under the shard's lock. A
  delete now removes its key at once, if the filters say that nothing lies beneath.
- **A replica that was behind first waited 2 ms.** Followers apply the log in batches of 20 to 50 ms, so that
  only added delay. A caller now goes straight to the leader for a shard that it has just written.

## Slow is not dead

One timeout cannot serve both a paused leader, to be left in 0.4 s, and an fsync of 3 s, to be waited for.
So a silent node is probed, and its loop answers without the disk. Silence is counted in ticks, so a
caller's own pause accuses nobody. A caller believes only a node's own word that it leads, and requests wait
while there is none, which is all the pacing that retries need.

## Placement keeps no state

The planner runs wherever group 0 is led, on reports a second old, and stores nothing. A roster kept in the
log would have to agree with each group's own Raft configuration, which is the real authority. The price is
that a new planner waits 3 s, and starts every node's silence from zero. At first it also withheld its
offer to the directory for those 3 s and removed leaders first, so a drain moved the planner again and
again. Leaders now go last.

The test that drains all of a region's founders took 42 s, then 90 s, then timed out. The cause was a
leader's cached list of members, which stayed stale when a change began and ended within one tick.
