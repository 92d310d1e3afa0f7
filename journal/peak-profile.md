# A second profile of the peak: needless collections, and the pace of a hot state

## The problem

The [correctness work](cost-of-correctness.md) made a call dearer and confirmations slower, and nobody had profiled it. We profiled
`59c08414` with async-profiler, read the collector's logs, counted every write and message, and sampled the loops' long turns.

**The profile is flat, and we found no large saving of CPU.** What we changed removes some pauses and some bytes, and shortens confirmation.

## Where the CPU goes

This is `peak.toml` cut to two regions, each with a region's load at scale 0.2 and a quarter of its actors, early in the run, on a shared machine.

| host loop | store loop | optimizing compiler | log | reading | applying | folding | snapshots | watchdog | collector |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 48% | 13% | 12% | 8% | 7% | 5% | 4% | 1% | 1% | 0.5% |

Within the loops, the actors' own busy work is about 11% of all CPU, writing to sockets 8%, sleeping and waking 7%, and finding and
putting back idle actors 4%. On a virtual machine of 8 cores the shares were much the same.

## Where the bytes go

Five regions at scale 0.04 committed 7.3 MB a second for 23,500 calls. The machine was overloaded, so the counts of packets mean little.

| players and matches | the hot lobby's state | its journal and verdicts | guilds and other lobbies | all else |
| --- | --- | --- | --- | --- |
| 37% | 29% | 10% | 19% | 5% |

A player's update appends about 270 bytes, of which the workload's random payload is about half, and the stored outcome much of the rest.
Only the hot state's share could be cut without a new protocol. **We did not reduce the packets that a call takes.**

## What we changed

- **The scrubber read each snapshot file into arrays of 4 MiB.** G1 puts such an array straight into the old generation, and may start
  a marking for it. It was the largest single source of allocation while a scrub ran, at 12%. It now reads through one array
  of 256 KiB: a check of 32 MiB allocated 38 MB, and now under 4. A segment of the log is still read whole.
- **A class that was loaded late started a marking of the whole heap,** since the JVM's first bound on class metadata is below what a node
  needs. That happened 7 times in one run of three nodes and 17 in one of six, also in steady phases. `MetaspaceSize=256m` ends it.
- **A marking's last pause looked for classes to unload,** and a node has none. With `-ClassUnloadingWithConcurrentMark` the median of
  that pause went from 9 ms (39 pauses) to 1.4 (six pauses, the longest 13 ms). Compiled code that is out of use is now freed only by a
  full collection. We expect the code cache to have room for that, and have not run a node for days to see.
- **A hot state was pushed twelve times as often as it was shown.** A sequencer saved and pushed 128 KiB as often as every 32 ms, and a copy
  saves heavy pushes, and so shows them, every 400 ms. That wait, and not CPU, is why confirmation got slower. After a heavy push the sequencer
  now waits 128 ms for such a state. The copy waits 256, and between 200 and 400 for other sizes. By calculation, at scale 1 that takes 12 MB a second
  from what the hot node sends abroad and 3 from its log, and adds 0.2 to each region's. A linearizable read of such an actor may wait about 100 ms longer.
  A state of 1 MiB that changes throughout keeps its pace.

## Results

The old and the new code took turns on one virtual machine of 8 cores, and every run is shown in its order. *New* is `59c08414` with only
these changes. *Part* lacks the last of them, and has the shorter search for deltas that is described below.

`peak.toml` cut to one region at scale 0.056, which is Frankfurt's load at 0.2, with 60 steady seconds and no fault:

| | old | part | new | old | new | old | new |
| --- | --- | --- | --- | --- | --- | --- | --- |
| calls a server CPU-second | 15,326 | 17,932 | 19,048 | 18,430 | 17,181 | 15,450 | 17,580 |
| windows missed, of 95 | 15 | 11 | 0 | 1 | 2 | 19 | 7 |
| `player_update`, % on time | 98.92 | 99.69 | 99.91 | 99.83 | 99.60 | 98.14 | 99.69 |
| confirmation p99, ms | 434 | 428 | 287 | 430 | 289 | 436 | 289 |

`lobby.toml` cut to two regions at scale 0.2, which is a region's load at 0.5, with 60 steady seconds, no stampede and no fault, on another machine:

| | old | part | new | old | new | old | new |
| --- | --- | --- | --- | --- | --- | --- | --- |
| calls a server CPU-second | 50,448 | 57,166 | 55,950 | 55,236 | 50,188 | 52,994 | 55,756 |
| windows missed, of 176 | 7 | 0 | 23 | 6 | 2 | 0 | 13 |
| `player_update`, % on time | 99.59 | 99.90 | 99.35 | 99.79 | 99.80 | 99.91 | 99.64 |
| all nodes' pauses in 55 s, ms | 487 | 203 | 306 | 293 | 248 | 288 | 234 |

**Only the gain in confirmation is beyond doubt,** and that is for one region. With several, a verdict waits for both pauses, and we did not measure it.
The peak still missed in two new runs of three. The ranges of CPU overlap, and one machine's speed varies as much as the medians differ.
**The lobby gained nothing, and the new code missed more windows.** Its two worst runs each had one bad interval of five seconds, with no pause of over
15 ms in it. In the first the generator was also late, by up to 132 ms. We did not find the cause of either.

## What failed, and wrong guesses

- **A shorter search for deltas.** In the lobby, over half of the time in long turns was the search for a delta of the 1 MiB state. Rationing
  its look-ups took it from 1.6 to 0.8 ms in a benchmark of its own. That is little for so rare a turn, and could make the deltas of reordered lists larger, so we dropped it.
- **We expected the hot actor's turns to hold up players.** At 150,000 updates a second, six nodes' host loops had 12 turns of 8 ms or more in 30 s, and none of 16.
  So we did not move the hot actor off its loop. We suspect instead the commits of 1 MiB that share a log with the players, about six a second, but did not show it.
- **We expected young collections to be the larger stall.** In steady phases of the peak each node paused about every 7 to 11 s, mostly for 4 to 10 ms.
  Loading the actors is far worse, with pauses of over 100 ms, and we left that.
- **A scrub reads 8 MiB a second for each replica,** from a minute after it opens, and took about 2% of the CPU. Fifteen nodes on one disk feel it together.
  Slowing it would find damage later, so we left it.
