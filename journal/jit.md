# The JIT: a trained cache, and flags that did not help

## The problem

The 15 JVMs of `peak.toml` spent 330 to 440 CPU-seconds on compiling in their first three minutes. Each restart repeats a node's part of that, just when its region is short of a node.

The runs below are one region of the peak's mix, with 12,000 calls a second and 200,000 actors. They last 100 s, of which 30 are a ramp, and the busiest node is killed from 50 to 60 s.
Three nodes and the generator shared four cores of a busy machine. **Each row is one run, and the CPU of like runs differed by a tenth or more.** The compilers' own time, which the bench now reports, varied far less.

## What is compiled

We expected methods that are thrown out and compiled again and again. The log of one node shows breadth instead. The optimizing compiler made 3,065 compilations of 2,598 methods,
and about 400 were thrown out. The quick compiler made over 11,000, of which 3,000 were a stopgap while the other's queue was long. A third of the optimized methods are in `core`. There was no one method to mend.

## Options

| | compilers, CPU-s | µs a call from 30 s | of that, the JIT | late in the first 5 s, % | late in the 5 s of the restart, % |
| --- | --- | --- | --- | --- | --- |
| as it was | 39; 38 | 126; 125 | 22; 22 | 8.3; 9.1 | 3.1; 4.6 |
| `CompileThresholdScaling=0.3` | 45 | 114 | 27 | 5.3 | 3.7 |
| no bets on unseen branches (`PerMethodTrapLimit=0`) | 34 | 112 | 18 | 7.8 | 3.9 |
| few loop optimizations | 39 | 122 | 23 | 5.5 | 5.8 |
| AOT cache, trained on this very load | 23 | 116 | 18 | 1.4 | 2.0 |
| **AOT cache, by `tern train`** | 26 | 116 | 18 | 3.5 | 2.3 |

Lower thresholds compile more. Doing without bets saves a little here, but [made hot loops 17% dearer](peak.md#the-compiler) before. Both had a lower total, within the noise, and deserve a trial on a quiet machine.
The collectors were [compared earlier](collector.md), and not again.

## Choice

JDK 25's ahead-of-time cache holds linked classes and the profiles of methods, but no compiled code. With it the optimizing compiler can begin without waiting for profiles.
Most of the gain comes in a node's first 20 s. A lone node answered its first call after 1.7 to 1.9 s, against 2.1 to 2.6 s without the cache.

`tern train` records one node of a small cluster under a fixed load, which has other rates, sizes and skews than any workload that we measure. Its actors are the bench's, so a game may gain less.
The other two nodes of its region fail in turn, so that the branches of a failover are in the profiles.

We rejected having each node record its own first run. The JVM writes a recording only at a clean exit, so that would help neither a first start nor a crash.
The release cannot hold a cache either, since it fits only one build of the JDK.

## More flags, side by side

Six clusters ran at once on 32 cores, five cores each. Each was one region of the peak at 12,000 calls a second, with the cache, 60 s of ramp and 105 s measured.
The shared disk made all of them miss windows alike. Each figure is one run, and like clusters differ by about 3%.

| | µs a call | of that, the JIT |
| --- | --- | --- |
| as it is, in the first run; the second | 106.7; 104.6 | 5.0; 4.9 |
| a cache that was trained with thresholds of a tenth | 110.7; 112.6 | 5.7; 7.0 |
| `CompileThresholdScaling=0.3`, first run | 103.8 | 6.7 |
| the optimizing compiler's thresholds four times as high, first run | 111.2 | 4.6 |
| `PerMethodTrapLimit=0`, first run | 110.4 | 4.3 |
| the JVM's own limits on inlining, first run | 112.4 | 13.1 |
| `MaxInlineLevel=15` with `InlineSmallCode=600`, second run | 103.6 | 3.5 |
| few loop optimizations, second run | 105.0 | 4.2 |
| the parallel collector, second run | 103.5 | 4.6 |

**None is a clear gain, so none is in use.** We had expected most from the second row, which was to move the long tail of lukewarm methods to the start. It cost more in both runs.
The deeper inlining also took 15% off the compilers in one pair of `players.toml`, with the loops unchanged. It is worth about 1% in all, and was not tried on a hot lobby.
After a minute, only 3% of a host loop's samples are in code that is not yet optimized.

## What went wrong

- **JDK 25.0.3 went on using a cache after we had touched one of its jars.** We had trusted it to check. An upgrade in place could then run the old classes, so the file's name now holds a checksum of the jars.
- The JVM's `lib/*` has no fixed order, and a local cluster renames its copies of the jars. A cache needs the same class path, so the scripts sort it, and such a cluster uses the jars in place.
- `./tern node` had never been given the recommended options. Only a release's launcher had.
- The cache does not mend [L9](bugs/L9-late-answers-at-a-restart-and-in-a-flood.md). A restarting node also still takes two cores for three seconds.

## Why the peak takes 50 GiB, where the first version took 36

The bench sizes heaps by the same formula in both, about 2.5 GiB a node at scale 0.1. It now touches all of each heap at the start, and the first version did not.
That is from reading the two versions, and we did not run the old one again. One run supports it: three heaps of 2 GiB took 5.8 GiB in all when left untouched, with the young generation held to a quarter.
Touched, they would take 7.7, since a node has 0.55 GiB beside its heap.

That run had 17% of calls late in the 5 s of the restart, against 2.3%, so heaps are still touched. The cache adds about 55 MiB to a node's resident size.

The bench now sizes a node's spare heap by its rate of calls: 500 MiB at scale 0.1, where it gave 1,536. **That run took 32 GiB.** Tern itself needs no less than it did.
Collections come more often. With a heap of 1 GiB a node paused for about 9 ms every 6 s, which by estimate makes 0.15% of calls late. We have no quiet run that compares the two sizes.
