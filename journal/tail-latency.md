# The tail: why 5% of calls were late when the CPU was mostly idle

## The problem

The baseline carried players.toml at scale 4 (400,000 calls/s) at over 70,000 calls a CPU-second, well past
the target, and failed it: 82 to 95% of calls were on time on a quiet machine, against 99%. The median was 7 ms
and the p99 60 to 180 ms. So the work was to find stalls, not cycles.

Temporary log lines for every fsync, apply and commit over 12 ms, merged by time with the collector's log from
all three nodes, showed two kinds.

## Wrong guesses

- **"It is the collector; use ZGC."** On the quiet machine ZGC gave 94.9% on time and G1 92 to 95%. Pauses
  were only half of it.
- **"It is page faults."** Touching the heap at the start changed nothing by itself (92.3% against 94.9%).
- **"Idle actors are overwritten in place, so nothing is promoted."** See below.

## Stalls of the disk

Each fold wrote 68 MB in 0.2 to 0.4 s, and fsyncs of the log took 15 to 65 ms meanwhile. All three replicas
fold at the same log entry, so a majority could not hide it. A snapshot every five seconds forced still more
folds, leveled compaction ran at full speed, and each new log segment was first filled with zeros.

- A fold now trickles over half the time that its overlay took to fill, and hurries only if the next overlay is
  two thirds full. Each replica's overlay has a slightly different size.
- Compaction is limited to three times the rate at which folds arrive, and doubles as it falls behind.
- Under heavy writing a snapshot waits up to twice its usual bytes. Zeros are written slowly, and a log
  that outruns them simply appends.
- A record is saved as a delta from 160 bytes up, where it had been 512.

These went in together, so their separate shares are unknown. Alone they did not help (29% on time in one run
on a busy machine), because the second kind of stall then dominated.

**What failed.** We first made the shards' compaction tiered, to write less, and let the log grow to four times
its usual size. peak.toml at scale 0.2 (about 27 GB with replicas) then took over 70 GB within a minute of its load,
and was stopped before it filled the disk. One replica held 2.3 GB of log and 3.6 GB of tables. The shards are leveled again.

**What was left.** On a quiet machine the only late calls then came in three 50 ms stalls, each as one replica
deleted the log behind a snapshot. Surplus segments, and the files of an old snapshot, are now freed one at a time.

## Stalls of the collector

Young collections took 20 to 60 ms and promoted about 30 MB each. An idle actor was one array, reused while the
actor fitted it. But each client that updates an actor adds its outcome to the header, so with seven clients
most updates outgrew the array, and every replacement had to be copied and found through a card.

Idle actors now lie in chains of 128-byte blocks inside 64 KB arrays (`IdleActorArena`), found through a table of plain
integers. Nothing there is ever garbage. Queries no longer parse the outcomes, and the young generation has a
floor of a quarter of the heap. The price is half a block, on average, for each actor.

| one node at 133,000 calls/s, busy machine, one run each | arrays | blocks |
| --- | --- | --- |
| collector threads, cores | 0.55 to 0.72 | 0.02 |
| calls on time | 28.6% | 98.8% |
| p99 | 2,700 ms | 21 ms |

## Fewer, fuller rounds

A round of replication costs the same wake-ups and fsyncs whatever it carries. Busy hosts now commit on the
same 4 ms beat of the wall clock, and the leader waits a third of a millisecond after the first, so one round
serves the region. Clocks that disagree lose the saving and nothing else. On the quiet machine, one run each,
the whole machine's CPU fell from 597 s to 470 s for players.toml, and from 1,920 s to 1,658 s for a shortened
peak.toml (that run also had the heap touched at the start). The median call rose by about 1 ms on the first.

Writes to other regions leave at most every 10 ms, for the same reason. That one was not measured alone.
