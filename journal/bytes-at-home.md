# Writing and reading each byte fewer times

**In short: the tables write 14% fewer bytes on a quarter less disk, and 31% fewer with 1.5 GiB of memory. That is far from half, and at most 1% of all CPU.**
RocksDB was nearer its limit than we thought. Logs for each shard, an overlay that only copies, and marks for runs of shards all lost, or were not worth building.

## The problem

At [full size](where-time-goes.md) merges took 6% of three nodes' CPU, folds 5%, applying 5%, and the checks of new files 2.5%. Bursts of merging [made calls late](full-size.md).
Earlier trials had a twenty-fifth of the real actors, which hides merging.

## The measure

`RealSizeBenchmark` drives one replica's tables and snapshots with a `PeakStream`: 35,000 uneven updates a second of 4.5 million actors, which is 6 GB of data and 11 MB/s. It loads 125 actors a second, and checks each.
The log, which adds one to what is written, is left out. Bytes are the kernel's counts of reads and writes, for each byte committed.

The files were in memory, and the stream ran about eight times faster than real time, on four cores of a very busy machine. **So bytes repeat within about 5%, CPU compares only in pairs, and nothing here measures a disk or lateness.**

**Our first mistake was to run for too short a time.** In 600 to 1,200 s at real size the old code wrote 1.25 to 1.44, but its disk was still growing, and with it the merging that it owed.
The table below has a tenth of the actors, memory, files and snapshot interval, for 400 s after 200, which is seven times the data. That is one run each.

| each with 768 MiB unless said | written | read | disk, over the data | most written in 5 s, MB/s | reads for a load |
| --- | --- | --- | --- | --- | --- |
| before | 1.68 | 4.89 | 2.42 | 34 | 2.3 |
| one fold for each snapshot, no second merges, the new pace * | 1.78 | 5.06 | 2.57 | 34 | 2.4 |
| and one level * | 1.89 | 5.54 | 1.62 | 29 | 2.3 |
| and 24 runs * | 1.50; 1.51 | 4.41; 4.42 | 1.80; 1.76 | 23; 26 | 2.6 |
| **the same with the hashed overlay: kept** | **1.44** | **4.26** | **1.85** | **24** | **2.6** |
| **with 1,536 MiB, and a snapshot every 512: kept** * | **1.16** | **3.43** | 2.10 | 22 | 2.1 |
| logs for each shard | 2.01 | 5.90 | 2.18 | 34 | [below](#logs-for-each-shard) |

\* With [the copying overlay](#an-overlay-that-only-copies), which holds a little less.

The floor for sorted files is about 1.15: folds write 0.65, and merges 0.5 if the disk may be twice the data. Below that, the log itself would have to be the run.

## What was kept

- **One level.** Above 4 GB, RocksDB put a level between the runs and the data. That saves a few merges, but came to hold as much as the data. One level gives a third of the disk back, and 24 runs in place of 16 spend some of that on fewer merges. A load then reads an eighth more blocks, since an actor's deltas lie in more runs.
  Tables that have the middle level open as they are, and RocksDB drains it. In one such run that wrote 1.80 for a while, and took 2.8 times the data.
- **No second merges.** With one level, RocksDB rewrote each merge's output at once, because readers' view from before the last fold had been open as it began. At real size that was 1.58 written against 1.35.
- **A steady pace.** Merges went at five times the rate of folds. `MergePlan` now works out what a round of the parts needs, and goes at 1.5 times that. An erasure quadruples it. By itself it saves no byte.
- **One fold for each snapshot.** An overlay was folded at 45% of its memory, just before the snapshot's own fold, which was then tiny and counted as a run. It now has 63%, and the fold a third of the time. By itself, in a run at a fifth of the size, it took 1.94 written to 1.64. In the second row above it gains nothing, and we did not find out why.
- **The interval between snapshots follows the memory,** up to 512 MiB. A restart then replays twice as much log.
- **A delete asks RocksDB's filters only about a key that the overlay has.** Asking was a fifth of applying at full size. This stream does not show it, and it was not measured.

## RocksDB's other means

These ran at a fifth of the size, before second merges were found, three at a time.

| | written | read | disk | verdict |
| --- | --- | --- | --- | --- |
| leveled, as the base of these | 1.64 | 4.59 | 2.97 | |
| blob files, for values over 256 bytes | 2.05 | 4.43 | 3.75 | A merge must join an actor's deltas to its state, so it rewrites the blob anyway, and a fold cannot make blobs. |
| universal merges | 1.66 | 4.85 | 3.03 | No fewer bytes, and the highest bursts: 65 MB/s against 51. |
| one level, 32 runs | 1.42 | 4.12 | 2.01 | A load reads a fifth more blocks than with 16. We stopped at 24, for the sake of failovers. |

Two of each three bytes read are the snapshot's: one pass for a new file's parity, and one for RocksDB's own checksums. The second comes from the page cache, and is 1% of a node's CPU.
RocksDB can take a file's CRC as it merges, but reads an adopted file once more to do so, so the passes would be as many. Mapping the files would turn a bad block into a dead process. Neither was built.

## Logs for each shard

[The diff](bytes-at-home-shard-logs.diff) keeps each shard as an image and the batches since. It has checksums for extents and rows, an erasure, and bounds on its memory. It lacks views for backups, and its erasure was not run.
It had to save 10% of all CPU or half the bytes.

| | sorted files | logs, with all indexes in memory | logs, with 192 MiB of indexes |
| --- | --- | --- | --- |
| written | 1.44 | 2.02 | |
| µs an update, with the loads' share | 4.1 to 4.8 | 3.2 | |
| a load reads | 21 kB | 94 to 335 kB | 3 to 7 MB |
| an erasure rewrites | an eighth | all | all |

The last two columns are at real size, and not paired with the first. It saves 1 to 1.6 µs of an update on a replica, which is under 2 µs of the peak's average call, or 4% at best. It writes more.
A replica must read a whole shard, 12 MB, before its first load there, so a failover would read a third of the data. Stored indexes would mend that, and make it the sorted files again.

## An overlay that only copies

Most of what those logs save is that applying only copies. [This diff](bytes-at-home-copying-overlay.diff) does the same in front of RocksDB: a shard's writes are indexed when it is read or folded. We expected it to win, and it passed the tables' tests.

| side by side | applying | folds, merges and checks | loads | µs an update |
| --- | --- | --- | --- | --- |
| hashed, as before | 1.23 | 3.27 | 0.34 | 4.84 |
| copying | 0.58 | 3.72 | 0.55 | 4.85 |

The misses of the processor's cache only moved. In `WritePathBenchmark` it cost 6% more for hot keys, and 45 to 140% more for a lobby, whose dead rows it keeps.

## Marks and epochs for runs of shards

Not built. Marks are 42% of rows, but each overwrites one that is in the cache, and none but the last is folded. All of `core.witness` is 1.3% of the profiles at full size, and 2.4% of one region of small players at 50,000 calls a second, where sealing, checking and noting each shard's batch are about 2% more.
A commit at full size has nine updates, so its shards are seldom neighbours, and a run of shards would move as one. It would have changed the fence, the disks and every backup for a part of that.
