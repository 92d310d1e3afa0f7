# Timed runs: from 73e3d2378 to 9ebe44400

**A call of [the benchmark](../tools/bench/README.md#what-a-call-costs-between-machines) takes 0.73 of the release's CPU, and 0.76 with standbys. The goal was 0.6, and is not met.**
The goal of 98% on time is met on a quiet machine, where the release meets it too. No run that ended broke a rule of safety.

## Method

Each series of runs had a fresh virtual machine of 32 AMD EPYC cores that ran nothing else. Figures from different series do not compare: the release took 84 µs in one and 98 in another.
"Waited" is the CPU-seconds that the machine waited for its hypervisor in that round. All commits had the same shim and the same measuring script.

The first series ran two commits in turn, with two copies of each side by side. The copies agreed within 1.3%, while rounds differed by 6%, and by 13 points in punctuality.
So later series ran the commits **side by side**, each on cores of its own, and mostly changed places between rounds. They share a disk and the hypervisor's moods.
That was less exact than the copies promised: one pair of commits differed by +7% in one round and -7% in another. Trust no gain under 7% that the counts do not bear out.

Commits before [the far beat](far-beat.md) ran the benchmark with `--set host.commit_interval_us=3000`, as their bench chose across machines. The setting alone accounts for about 4% (round 10).
The benchmark stops after its measurement, so it checks answers as they come, and makes no last power cut. Counts are for one call.

## The last code

Rounds 1, 3 and 5 are `nodes`, on 8 cores each. The others are `standby`, on 16.

| round | waited | commit | µs | on time, % | on-time calls a core-second | wake-ups | syncs | commits | socket writes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | `73e3d2378` | 84.6 | 99.1 | 11,725 | 1.20 | 0.103 | 0.068 | 0.54 |
| | | `9ebe44400` | 62.1 | 99.3 | 16,006 | 0.75 | 0.055 | 0.035 | 0.32 |
| 3 | 0 | `73e3d2378` | 84.5 | 99.5 | 11,773 | 1.21 | 0.104 | 0.069 | 0.54 |
| | | `9ebe44400` | 61.9 | 99.4 | 16,045 | 0.75 | 0.055 | 0.035 | 0.32 |
| 5 | 0 | `73e3d2378` | 83.7 | 99.5 | 11,887 | 1.22 | 0.104 | 0.069 | 0.54 |
| | | `9ebe44400` | 59.4 | 99.3 | 16,721 | 0.76 | 0.055 | 0.035 | 0.32 |
| 2 | 199 | `73e3d2378` | 235.0 | 99.3 | 4,225 | 3.30 | 0.280 | 0.154 | 1.04 |
| | | `9ebe44400` | 181.7 | 98.7 | 5,428 | 2.25 | 0.168 | 0.085 | 0.64 |
| 4 | 3 | `73e3d2378` | 202.5 | 99.9 | 4,934 | 3.53 | 0.291 | 0.156 | 1.07 |
| | | `9ebe44400` | 146.4 | 99.8 | 6,819 | 2.28 | 0.166 | 0.085 | 0.64 |
| 6 | 7 | `73e3d2378` | 211.3 | 99.9 | 4,728 | 3.50 | 0.290 | 0.156 | 1.06 |
| | | `9ebe44400` | 160.8 | 99.8 | 6,205 | 2.29 | 0.167 | 0.085 | 0.64 |

**What stands in the way is the host loops.** In round 3 they fell only from 37.8 to 32.3 µs, and are now over half of a call. The store's loop fell from 16.8 to 10.9, the logs from 16.6 to 9.8, and applying from 8.2 to 3.5.
The goal of 51 µs needs 11 more.

## What the fixes of bugs cost

`15d0ae01f` has the fixes and no work on speed. It took turns with the release. Each run held two copies of `nodes`, and one of `standby`.

| commit | waited | `nodes`, µs | on time, % | `standby`, µs | on time, % |
| --- | --- | --- | --- | --- | --- |
| `73e3d2378` | 117 | 100.5, 99.3 | 95.7, 95.6 | 218.7 | 98.1 |
| `15d0ae01f` | 366 | 103.4, 103.1 | 85.0, 84.9 | 222.3 | 94.8 |
| `73e3d2378` | 99 | 94.4, 95.3 | 98.5, 98.5 | 208.9 | 98.7 |
| `15d0ae01f` | 17 | 99.2, 99.8 | 98.2, 98.3 | 207.6 | 99.2 |
| `73e3d2378` | 10 | 98.8, 97.7 | 98.3, 98.7 | 211.5 | 99.5 |
| `15d0ae01f` | 59 | 102.5, 103.8 | 96.3, 96.8 | 219.2 | 98.7 |

They cost about 4%, mostly in the host loops, which is at the edge of the noise. Bytes committed rose by under 1%, and the other counts stayed within their spread.

## Each change by itself

`nodes`, in four lanes of 8 cores. Rounds 7 and 8 were in one series, and 9 and 10 in another.

| round | waited | code | µs | on time, % | wake-ups | syncs | commits | socket writes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 1,265 | before, `01e985343` | 91.5 | 28.2 | 0.52 | 0.045 | 0.042 | 0.34 |
| | | far beat, `8df152453` | 83.8 | 26.9 | 0.47 | 0.041 | 0.033 | 0.28 |
| | | and head start, `b07f9423b` | 84.1 | 27.3 | 0.47 | 0.042 | 0.033 | 0.28 |
| | | far beat and spare loops, `892dfdff8` | 82.1 | 21.5 | 0.45 | 0.039 | 0.025 | 0.22 |
| 8 | 6 | far beat | 65.3 | 99.0 | 0.74 | 0.055 | 0.035 | 0.32 |
| | | and head start | 69.8 | 98.3 | 0.75 | 0.056 | 0.035 | 0.32 |
| | | far beat and spare loops | 64.0 | 98.8 | 0.73 | 0.064 | 0.022 | 0.26 |
| | | all three | 63.3 | 98.9 | 0.70 | 0.057 | 0.023 | 0.27 |
| 9 | 90 | before | 92.8 | 86.8 | 1.04 | 0.092 | 0.063 | 0.50 |
| | | far beat | 76.1 | 83.6 | 0.72 | 0.056 | 0.033 | 0.31 |
| | | and head start | 70.5 | 88.0 | 0.70 | 0.054 | 0.034 | 0.31 |
| | | far beat and spare loops | 67.1 | 87.0 | 0.66 | 0.059 | 0.024 | 0.27 |
| 10 | 4 | before | 96.3 | 91.9 | 1.14 | 0.098 | 0.064 | 0.51 |
| | | before, with the default interval | 92.6 | 98.5 | 1.15 | 0.101 | 0.068 | 0.54 |
| | | far beat | 68.6 | 98.4 | 0.74 | 0.056 | 0.035 | 0.32 |
| | | all three and more, `ac244b74a` | 63.0 | 97.6 | 0.68 | 0.057 | 0.025 | 0.28 |

- **The far beat** gains 18 and 29%, and 8% when starved. That includes a remembered system row, which came with it. Applying fell by 5 to 6 µs, mostly by that row, which [counts only without standbys](far-beat.md#the-clocks-row).
- **The head start** shows no gain by itself here. Beside spare loops it takes back their extra syncs.
- **Spare loops** gain 2, 2 and 12%. They were taken out again, for what they did to failovers.
- **One gatherer of the standby's positions** saves a tenth of the socket writes, and 1 to 6% of CPU. It ran `standby` with `--set store.groups=6`:

| waited | code | µs | on time, % | wake-ups | syncs | socket writes |
| --- | --- | --- | --- | --- | --- | --- |
| 507 | before the far beat, `01e985343` | 254.1 | 29.9 | 2.18 | 0.130 | 0.78 |
| | `9203ad594` | 250.3 | 35.2 | 2.23 | 0.131 | 0.78 |
| | with the gatherer, `15799cb46` | 246.6 | 35.6 | 2.14 | 0.127 | 0.70 |
| 1 | `9203ad594` | 208.9 | 99.2 | 3.73 | 0.329 | 0.91 |
| | with the gatherer | 195.4 | 99.2 | 3.47 | 0.319 | 0.81 |

The changes to loading and to the drain were not timed here.

## Failovers

`./tern bench workloads/failover.toml --untrained --loops 2`. Rounds of three lanes had 10 cores for each, and the others 16. No call failed, and no run passed.
The four figures are for the pause, the kill, the power loss and the rolling restart. CPU includes the JIT.

| waited | code | µs | windows missed, of 105 | seconds lost | longest wait, ms |
| --- | --- | --- | --- | --- | --- |
| 18 | far beat | 142 | 2 | 0.6, 0.6, 1.2, 1.3 | 1,425; 836; 1,565; 367 |
| | spare loops, `892dfdff8` | 139 | 15 | 1.0, 0.4, 1.0, 1.3 | 1,802; 938; 1,647; 930 |
| 312 | `73e3d2378` | 165 | 25, and rule 8 | 1.7, 2.9, 1.6, 15.9 | 1,638; 889; 1,401; 823 |
| | far beat | 157 | 17, and rule 8 | 1.6, 3.0, 1.9, 10.5 | 1,769; 791; 1,319; 1,028 |
| | spare loops, `ac244b74a` | 160 | 39, and rule 8 | 1.8, 1.6, 2.1, 13.6 | 1,819; 1,204; 1,368; 1,032 |
| 16 | `73e3d2378` | 150 | 11, and rule 8 | 1.7, 1.4, 1.8, 11.0 | 1,737; 786; 1,933; 451 |
| | far beat | 146 | 7, and rule 8 | 1.7, 1.2, 0.2, 8.2 | 1,712; 827; 1,245; 483 |
| | spare loops, `ac244b74a` | 135 | 18 | 0.6, 1.0, 0.5, 3.2 | 1,188; 1,614; 1,303; 438 |
| 577 | `73e3d2378` | 147 | 2 | 1.0, 0.5, 0.3, 1.3 | 1,417; 758; 1,253; 367 |
| | spare loops, `9c166c298` | 142 | 34 | 1.0, 0.4, 0.5, 2.3 | 1,925; 795; 1,368; 446 |
| 30 | `73e3d2378` | 136 | 4 | 1.0, 0.4, 1.1, 1.1 | 1,475; 745; 1,573; 379 |
| | spare loops, `9c166c298` | 127 | 9 | 1.0, 0.7, 1.7, 1.2 | 1,769; 1,286; 2,294; 942 |
| 13 | `73e3d2378` | 139 | 3 | 0.8, 0.6, 1.0, 1.3 | 1,221; 791; 1,614; 365 |
| | **`9ebe44400`**, without them | 141 | 2 | 1.0, 0.5, 0.8, 1.4 | 1,417; 1,163; 1,729; 782 |

Spare loops missed more windows in all five rounds. The last code, in its one round, missed no more than the release and lost as many seconds.
**But its longest wait was longer in all four faults.** In the kill it was 1.16 s, where the release took 0.75 to 0.89 s in five runs. So the long waits that were put down to spare loops may have another cause. That was not traced.

## Players

`./tern bench workloads/players.toml --untrained`, and the same with `--scale 4 --loops 2`. The last code was not timed: `9c166c298` still has spare loops.
Each cell has µs a call, the p99 in ms, and the verdict. The first two rounds had two lanes. The others had four, of 11 and of 5 cores, which was too many.

| waited | calls a second | `8df152453` | spare loops, `892dfdff8` |
| --- | --- | --- | --- |
| 95 | 400,000 | 12.3; 23.7; missed | 13.1; 25.3; missed |
| 1 | 400,000 | 9.5; 18.3; passed | 10.0; 18.0; passed |

| waited | calls a second | `73e3d2378` | `9c166c298` |
| --- | --- | --- | --- |
| 560 | 400,000 | 15.6; 15,991; void | 12.7; 19,792; void |
| | 100,000 | 18.1; not kept; void | 19.8; 1,188; void |
| 2 | 400,000 | 12.9; 2,228; void | 12.5; 2,294; void |
| | 100,000 | 15.7; 815; missed | 14.9; 897; missed |
| 1 | 400,000 | 10.5; 19.6; missed | 10.3; 18.6; passed |
| | 100,000 | 13.0; 17.8; passed | 14.3; 18.6; passed |

They show no difference beyond the noise, but only one round was undisturbed.

## A lone caller

[`CallsInTurnBenchmark`](beat.md), its fourth round, on 8 cores each. Each cell has the median and the p99 in ms.

| commit | update, 100 actors | read, 100 actors | update, one actor | read, one actor |
| --- | --- | --- | --- | --- |
| `73e3d2378` | 0.93, 3.04 | 0.28, 0.62 | 1.14, 2.15 | 0.44, 0.95 |
| `ac244b74a` | 0.89, 2.28 | 0.28, 0.69 | 1.22, 2.34 | 0.42, 0.99 |
| `73e3d2378` | 0.94, 2.97 | 0.28, 0.65 | 0.90, 1.45 | 0.27, 0.49 |
| `9c166c298` | 0.94, 2.84 | 0.29, 0.80 | 0.83, 1.70 | 0.29, 0.58 |
| `73e3d2378` | 0.86, 2.46 | 0.30, 0.62 | 0.85, 1.50 | 0.31, 0.64 |
| `6f70aa194` | 0.85, 1.54 | 0.29, 0.61 | 0.85, 1.96 | 0.31, 0.63 |
| `73e3d2378` | 0.88, 2.73 | 0.28, 0.65 | 0.88, 1.57 | 0.28, 0.51 |
| `9ebe44400` | 0.83, 2.40 | 0.27, 0.65 | 0.82, 1.61 | 0.28, 0.52 |

## The half-length peak was not timed

`73e3d2378` and `6f70aa194` ran [it](half-length-runs.md) side by side. They filled the 80 GB of free disk, and had not ended after 8 minutes. The bench had estimated 26 GiB for each.
Which of them took more is not known. No time was left to run them in turn, as they should have been.
