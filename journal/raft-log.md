# The Raft log, and the cost of a round

All figures are from one shared 32-core machine at a load average of 40 to 55, so read them as
comparisons. Each pair was run back to back.

## Which log

JRaft's default log is a RocksDB of its own. An entry is written to its write-ahead log, copied into
a memtable, flushed and compacted, all for data that is read once and deleted within minutes.

`LogBenchmark` (in store-raft's tests) appends 6,000 entries one at a time, reads each back as JRaft
does, and truncates to 64 MiB. Two runs of each:

| entry | log | p50 µs | p99 µs | CPU µs |
| --- | --- | --- | --- | --- |
| 200 B | RocksDB | 248, 249 | 2053, 970 | 110, 110 |
| | segments | 229, 230 | 1701, 586 | 80, 75 |
| 8 KiB | RocksDB | 503, 512 | 1593, 4194 | 211, 235 |
| | segments | 170, 173 | 940, 963 | 80, 88 |
| 64 KiB | RocksDB | 1013, 911 | 3246, 3164 | 735, 698 |
| | segments | 245, 291 | 1188, 1428 | 123, 123 |

We kept the segments. We had expected them to win on small entries too, and they barely do; the gain
is on the packed entries that Tern writes under load.

- A segment is 8 MiB, written in advance or recycled, so that fdatasync finds no metadata to commit.
  The log never waits for a spare: with none ready it appends to an empty file.
- Each frame has a CRC32C mixed with a salt from the file's name. A recycled file needs no erasing.
- The first frame of each batch is flagged. A gap with a flagged frame after it had been fsynced, so
  it is damage; any other gap is a write torn by a crash. A flipped bit in the very last batch looks
  like a torn write, and is treated as an old disk.
- After a restart or a truncation the file is cut at its last entry and a new one begun, so the
  remains of a torn batch can never line up with later entries.
- Only `write` and `fdatasync` are used: no mapping and no direct I/O.

## Where we depart from the starting design

**Entry checksums.** JRaft's are a CRC64 computed in software: once on the leader, twice on each
follower, and again each time it looks up the term of an applied entry. They are off. Instead every
frame on disk, every message between replicas, the ballot and every snapshot file carry a CRC32C, and
are checked whenever they are read. We did not time the CRC64; the choice came from reading the code.

**`syncMeta`.** JRaft fsyncs the term and vote under the lock that heartbeats need, so a slow disk
would stop the loop that all groups share. `HardState` fsyncs in the background, and votes are held, in
both directions, until it has. That also lets the candidate's fsync overlap the voters'.

## What a round costs

Three processes, a machine that does nothing, and one barrier with each proposal. CPU is that of the
Java threads, in µs a proposal.

| | leader | each follower | proposal p50 / p99 | barrier p50 / p99 |
| --- | --- | --- | --- | --- |
| 1,000/s of 8 KB, each at once | 435 | 230 | 1.0 / 7.5 ms | 0.2 / 2.7 ms |
| 3,000/s of 2 KB, each at once | 245 | 119 | 1.2 / 13.7 ms | 0.1 / 2.0 ms |
| 3,000/s of 2 KB, a round every 2 ms | 128 | 63 | 2.2 / 12.6 ms | 1.4 / 3.3 ms |

Nearly all of it is wake-ups, socket writes and the fsync, so the number of rounds is what counts. A
leader now gathers proposals and barriers into one round every 2 ms (`batchGapUs`), and sends at once
when idle. The last row also appends straight from the loop (`DirectAppend`), which removes a thread
that took 23 µs and puts entries and barriers in one write. Besides that:

- Appends and their responses are handled on the loop. Only votes and snapshots leave it.
- Followers are told the commit index every 20 ms, so their apply thread costs 2 µs an entry.
- JRaft's four timer wheels a group each tick every millisecond. One sleeping thread replaces them all.
- A whole replica process has 14 to 17 Java threads.
- JRaft grows its buffer for a snapshot chunk by 1 KiB at a time, copying it each time. Raising the
  chunk size alone, as we meant to, would have made installs quadratic; the step is raised with it.

Not tried: asking only one follower for a barrier. Counting an append's response as its answer
[came later](store-costs.md).

## Snapshots

The intervals and rates below have [since changed](store-costs.md).

A snapshot is taken after every 128 MiB of log, on a background thread while entries are applied. The
log is kept back to the snapshot before, so a follower may lag by a whole interval and still catch up
from the log. An install runs at 125 MiB/s at most.

Our first version gave an install an hour to finish. A test that dropped the request left a follower
behind for good while its heartbeats succeeded. The request is now repeated until it is answered.
