# The peak and the lobby against earlier releases

Each commit took turns with a release on 32 AMD EPYC cores that ran nothing else, three times each, with no run to warm up. The peak's command is below. The lobby's is the same, with `lobby.toml` and `--scale 0.5`.
All times in the workloads were halved. "Waited" is how many CPU-seconds the machine waited for its hypervisor, of 8,000 to 16,000. No run that ended broke a rule of safety.

```sh
awk '/^(duration_s|at_s|for_s|recover_s) = /{$3=int(($3+1)/2)} 1' workloads/peak.toml > peak.toml
./tern bench peak.toml --scale 0.1
```

## The peak at 0.1, before any work on speed

| commit | waited | calls a CPU-second | windows missed, of 531 | longest wait in the kill, pause and power loss, s |
| --- | --- | --- | --- | --- |
| `5bddda89` | 1,793 | 4,939 | 397, and rule 8 | 2.43, 2.62, 3.15 |
| `d8987d94` | 353 | 5,745 | 60 | 0.99, 1.38, 1.33 |
| `5bddda89` | 2 | 6,213 | 5 | 2.69, 2.57, 3.15 |
| `d8987d94` | 3 | 5,932 | 1 | 0.94, 1.36, 1.29 |
| `5bddda89` | 6 | 6,148 | 8 | 2.43, 2.57, 3.21 |
| `d8987d94` | 20 | 5,904 | none | 0.93, 1.34, 1.34 |

So the fixes of wrong answers cost 4%, and [cold starts](cold-start.md) more than halved the longest waits.

## The peak at 0.1, after it

`c24817e6` has [the long beat](commit-path.md), [dozing](dozing.md), [the AOT cache](jit.md), [moves on demand](moving-on-demand.md), runs and [one commit at home](home-commit.md).

| commit | waited | calls a CPU-second | windows missed, of 531 | median, ms | longest waits, s |
| --- | --- | --- | --- | --- | --- |
| `5bddda89` | 16 | 5,957 | 3 | 6.6 | 2.65, 2.98, 3.06 |
| `c24817e6` | 19 | 8,278 | 44 | 8.5 | 0.92, 1.40, 1.25 |
| `5bddda89` | 268 | 5,877 | 99 | 7.0 | 2.39, 2.97, 3.38 |
| `c24817e6` | 586 | 6,670 | 92, and rule 8 | 8.2 | 0.75, 1.36, 1.29 |
| `5bddda89` | 165 | 5,487 | 28, and rule 8 | 7.5 | 2.51, 2.95, 3.29 |
| `c24817e6` | 68 | 7,742 | 48 | 8.4 | 0.72, 1.29, 1.27 |

Both took 50 GiB. **The gain has a price:** in its quietest run 99.9% of calls were on time until the first fault, and only 99.0 to 99.6% between and after the faults.
The bench put 55 to 57% of those late calls down to cold reads, and a third to shard moves.
Our guess, not tested: a dozing host reads a call at the beat, so one that needs a load misses that commit, and waits for a second long beat. Loads should then end the doze. [That proved right](dozing.md#cold-calls-waited-for-two-beats).

## The peak at 0.1, with cold calls on time

That guess was right. `ce0e72a4` [wakes earlier for loads](dozing.md), and has [one round a beat](one-round-a-beat.md), [marks in turns](marks-in-turns.md) and [idle copies](idle-copies.md). Standbys were off.

| commit | waited | calls a CPU-second | windows missed, of 531 | median, ms | longest waits, s |
| --- | --- | --- | --- | --- | --- |
| `5bddda89` | 9 | 5,968 | 9 | 6.7 | 2.65, 2.70, 3.34 |
| `ce0e72a4` | 17 | 9,007 | none | 9.6 | 0.74, 1.38, 1.27 |
| `5bddda89` | 4 | 6,123 | 4 | 6.6 | 3.34, 2.83, 3.10 |
| `ce0e72a4` | 2 | 9,317 | none | 9.5 | 0.77, 1.33, 1.31 |
| `5bddda89` | 5 | 6,193 | 9 | 6.5 | 3.24, 2.72, 3.33 |
| `ce0e72a4` | 19 | 8,569 | 16: 34% slow syncs, 26% cold reads | 9.4 | 0.93, 1.29, 1.25 |

A call takes 107 to 117 µs, of which the JIT has 9 to 11. Twice the release would be 82. Memory fell from 50 to 31 GiB only because the newer bench gives smaller heaps.

## The peak at 0.1, against c06151e8

Both builds ran with their defaults, so with standbys, which the last table's runs lacked. The workload's file is the same in both. No run passed.

| commit | waited | calls a CPU-second | windows missed, of 531 | of those, slow syncs | p50 / p99 / p99.9, ms | longest waits, s | calls that failed in faults |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `c06151e8` | 14 | 7,274 | 97 | 98% | 9.9 / 360 / 774 | 1.27, 1.81, 1.48 | none |
| `eb36a710` | 3 | 7,289 | 30 | 85% | 10.2 / 350 / 709 | 0.91, 1.61, 1.54 | none |
| `c06151e8` | 4 | 6,648 | 77 | 98% | 9.4 / 369 / 918 | 1.29, 2.15, 1.52 | 6 |
| `eb36a710` | 1 | 7,906 | 1 | not recorded | 10.0 / 340 / 676 | 1.48, 1.55, 1.45 | none |
| `c06151e8` | 521 | 6,284 | 4, and rule 8 | 93% | 9.3 / 352 / 709 | 1.05, 1.61, 1.52 | none |
| `eb36a710` | 2,375 | 5,113 | 334, and rule 8 | 53% | 13.5 / 381 / 778 | 1.30, 1.79, 1.49 | none |

The medians are 6,648 and 7,289 calls a CPU-second. That is 10% more, but **no gain is shown:** the release's own runs span 990, which is more than the difference.
The two quiet pairs gained 0 and 19%, and missed fewer windows. The third pair was starved, and the newer build's run four times as badly, so it says little either way.
In the release's first two runs the control missed in nearly all the same windows, so the machine's disk had a part in them. The median call is 0.3 to 0.6 ms slower in the quiet pairs. Every run took 35 to 36 GiB.

The lobby was not run against this release.

## Players at 4

These runs were of the whole of `players.toml`, on a machine that was often starved. None passed. `37e1edcc` is from before the long beat learned to give way to a busy loop, which its last run led to.

| commit | waited | calls a CPU-second | windows missed, of 6 | p50 / p99, ms |
| --- | --- | --- | --- | --- |
| `5bddda89` | 55 | 74,458 | 5 | 6.8 / 29 |
| `37e1edcc` | 680 | 62,192 | void | 50 / 1,081 |
| `5bddda89` | 312 | 69,855 | 6 | 26 / 528 |
| `37e1edcc` | 418 | 62,594 | 6 | 15 / 54 |
| `5bddda89` | 91 | 71,211 | 4 | 7.6 / 25 |
| `37e1edcc` | 16 | 95,477 | 3 | 11.3 / 20.5 |

## The lobby at 0.5

`edbb9cd7` has [runs](runs.md), [the neighbour's memory](neighbour-memory.md), [credit](credit.md) and [results ahead](results-ahead.md). It does not [doze](dozing.md).

| commit | waited | `score` succeeded, and on time | confirmation p99, s | calls a CPU-second | rules missed |
| --- | --- | --- | --- | --- | --- |
| `5bddda89` | 2,169 | 55.3%, 1.4% | 98 | 17,868 | void; 7 to 10 |
| `edbb9cd7` | 1,218 | | | | stopped at the limit of 400 s |
| `5bddda89` | 77 | 88.0%, 69.2% | 23.6 | 22,959 | 7 to 10 |
| `edbb9cd7` | 8 | 100.000%, 98.1% | 1.32 | 26,845 | 7, in 55 windows of 388: 75% cold reads at one node, 18% slow syncs |
| `5bddda89` | 8 | 91.3%, 80.2% | 19.8 | 24,073 | 7 to 9 |
| `edbb9cd7` | 5 | 100.000%, 98.3% | 1.31 | 27,953 | 7, in 27 windows: 97% slow syncs. The control missed in all of them too. |

The run that was stopped also had to train its AOT cache, on a starved machine. Its output was lost, so a hang is not ruled out.

`5d05a27b` is the build of the last table of the peak, with two small fixes.

| commit | waited | calls a CPU-second | rules missed |
| --- | --- | --- | --- |
| `5bddda89` | 242 | 20,951 | 7 to 10 |
| `5d05a27b` | 12 | 29,110 | 7, in 29 windows of 388: 96% slow syncs |
| `5bddda89` | 98 | 22,478 | void; 7 to 10 |
| `5d05a27b` | 12 | 28,158 | 7, in 41 windows: 95% slow syncs |
| `5bddda89` | 5 | 25,220 | 7 to 9 |
| `5d05a27b` | 9 | 29,225 | 7, in 24 windows: 96% shard moves |

## The lobby at a third of its length, on noisy cores

`lobby.toml` at 0.5, `27236d3c` in turn with `5bddda89`. No run broke a rule of safety, and none passed.

| | `5bddda89` | `27236d3c` |
| --- | --- | --- |
| seconds that the machine's cores waited | 525; 183; 247 | 163; 121; 206 |
| calls a CPU-second | 19,667; 23,116; 22,418 | 26,950; 27,213; 27,480 |
| scores that succeeded | 71%; 91%; 88% | all |
| verdict | all void | 29, 67 and 98 windows of 319 missed, mostly by the generator's lag; the last missed rule 8 too |
