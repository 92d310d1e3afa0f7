# Less inlining, and huge pages: neither is in use

## The problem

[The peak](half-length-runs.md) takes 107 to 117 µs a call, and should take 82. We profiled it at `5f1f260c`, cut to two regions of 12,000 calls a second
with a quarter of their actors and no fault. That is one run on seven cores. The six nodes took 1.99 cores without the JIT, and woke 12,700 times a second.

| | % of the CPU, without the JIT |
| --- | --- |
| host and store loops | 71 |
| of that, sending at the end of a turn; sleeping; sealing commits | 8; 6; 5 |
| the logs | 9.5 |
| applying | 6.8 |
| folds, snapshots and merging | 6.1 |
| reading threads | 3.8 |
| the watchdog | 1.2 |

No method of Tern's that makes no native call had over 1%. We tried the JIT, which takes another tenth, and the misses in the memtable, which take about 3%.

## The variants

- **A** has the recommended options.
- **B** adds `MaxInlineLevel=15` and `InlineSmallCode=500`, after [an earlier hint](jit.md#more-flags-side-by-side).
- **C** adds to B `LoopOptsCount=5`, `-PartialPeelLoop`, `-LoopUnswitching`, `Tier3DelayOn=1000` and `TypeProfileLevel=0`.
- **D** is C with `InlineSmallCode=300` and `FreqInlineSize=50`.
- **Huge** is a build with [the memtable's slabs on huge pages](inlining-and-huge-pages.diff).

The load was as above, with an eighth of the actors, 15 s of ramp and 55 s measured. The busiest node of one region was killed from 48 to 54 s.
A to D ran side by side on 32 otherwise idle cores and one disk, each always on the same eight. The two builds took turns. All used a cache that was trained with A's options.

Each cell has the µs a call, the JIT's part of them, and the windows missed of 140. A star marks a run that missed rule 8 too. None broke a rule of safety.

| pages | A | B | C | D |
| --- | --- | --- | --- | --- |
| small | 132.1; 22.0; 3 | 132.9; 17.5; 0 | 144.4; 28.0; 2 | 163.6; 22.9; 8 |
| huge | 125.5; 22.6; 7* | 121.4; 17.5; 8* | 131.8; 25.9; 1* | 144.8; 21.4; 4* |
| small | 132.0; 24.9; 0 | 127.5; 18.2; 0 | 141.9; 28.8; 1 | 151.4; 22.1; 14* |
| huge | 136.3; 22.9; 16 | 133.6; 18.0; 12 | 150.1; 29.6; 11 | 161.2; 21.8; 21 |
| small | 133.7; 23.9; 0 | 130.3; 18.8; 1 | 144.1; 28.4; 6 | 155.9; 22.3; 16* |
| huge | 127.5; 21.6; 6 | 126.3; 17.3; 6 | 136.3; 25.3; 7 | 152.4; 21.6; 8 |

## Why none is kept

- **B gains only in a short run.** It takes 22% off the JIT and 2% off the whole, but all else was 2.4% dearer, and that lasts for a node's life.
  In the half-length peak the two would cancel. It may help a restart: those 5 s were 96.0 to 98.8% on time against 93.4 to 98.2%, and better in five pairs of six.
- **C compiles more, and not less,** and starts far worse: 58 to 71% on time in the first 5 s, against A's 85 to 94%. Perhaps one of its flags makes the cache's profiles useless. We did not try them apart.
- **D** makes all but the JIT about a fifth dearer than A.
- **Huge pages made calls late.** In A and B they took the applying threads from 0.132-0.161 cores to 0.125-0.143, which is 0.3% of all CPU. But those six runs missed 55 windows, against 4.
  We did not find the cause. The kernel may compact memory while the applying thread waits for a page.

## Leads

| | share of the profile |
| --- | --- |
| A message of reads passes the store's loop twice, and wakes a reader. That happens about 100 times a second on each node. | about 2%, by estimate |
| A replica's tick parses the snapshot's members and counts their regions anew. | about 0.5% |
| A delete asks RocksDB's filters, until an index covers its family. It [now asks at its fold](cost-of-a-beat.md). | 0.9% |

Together these are far from the quarter that is missing.

## Players at 1

One run each, in turn, on seven cores, with the times halved and no AOT cache. Both passed.

| commit | calls a CPU-second | p50; p99, ms |
| --- | --- | --- |
| `77c1a9ed` | 68,904 | 9.3; 15.0 |
| `5bddda89` | 49,220 | 5.9; 11.6 |
