# What the fixes since 77c1a9ed cost

`ceecae1e` took turns with `77c1a9ed` on 32 AMD EPYC cores that ran nothing else. The peak ran at a hundredth of its size and an eighth of its times, with no AOT cache and standbys off.

```sh
awk '/^(duration_s|at_s|for_s|recover_s) = /{$3=int(($3+7)/8)} 1' workloads/peak.toml > peak.toml
./tern bench peak.toml --scale 0.01 --untrained --force
```

| commit | CPU-seconds waited for the hypervisor | calls a CPU-second | windows missed, of 108 | median call, ms | longest wait in a fault, s |
| --- | --- | --- | --- | --- | --- |
| `77c1a9ed` | 23 | 750 | 3 | 8.0 | 1.20 |
| `ceecae1e` | 50 | 657 | 3 | 6.9 | 1.27 |
| `77c1a9ed` | 14 | 717 | 1 | 7.8 | 1.46 |
| `ceecae1e` | 6 | 760 | 4 | 8.3 | 1.15 |
| `77c1a9ed` | 13 | 741 | 2 | 8.0 | 1.25 |
| `ceecae1e` | 3 | 749 | 6 | 8.1 | 1.25 |

No run broke a rule of safety, and every run missed rule 7. The CPU is the same within the noise. The new commit missed more windows, and we did not look for why.

Runs this small mostly measure fixed costs and the JIT, so they would hide a dearer call. An earlier set at a tenth of the size was given too little time, and no run of it ended.
[The half-length peak](half-length-runs.md) was repeated later, [below](#the-half-length-peak). Each [bug's page](bugs/README.md) has the waits that its fix adds.

## With standbys on by default

`a6b19136` took turns with `77c1a9ed` in the same way, each with its own defaults. So only the new commit had standbys, and tentative answers that wait for the store.

| commit | CPU-seconds waited for the hypervisor | calls a CPU-second | windows missed | calls failed in the power loss | longest wait in it, s |
| --- | --- | --- | --- | --- | --- |
| `77c1a9ed` | 17 | 733 | 7 | 0 | 1.20 |
| `a6b19136` | 4 | 534 | 76 | 62 | 6.91 |
| `77c1a9ed` | 2 | 812 | 5 | 0 | 1.18 |
| `a6b19136` | 3 | 542 | 78 | 76 | 5.64 |
| `77c1a9ed` | 1 | 753 | 2 | 0 | 1.03 |
| `a6b19136` | 7 | 564 | 57 | 71 | 5.77 |

A call takes 39% more CPU, by the medians. No run broke a rule of safety. The failed calls are [T2002](bugs/T2002-calls-fail-in-the-peaks-faults.md): the loading was still being shipped.

## After the fixes of crashes and hangs

`74ff9007`, which has T2002's two fixes, took turns with `77c1a9ed` in the same way. Its bench did not wait for the standbys after loading. The three faults are a kill, a pause and a power loss.

| commit | CPU-seconds waited for the hypervisor | calls a CPU-second | windows missed | calls failed in each fault | longest wait in each, s |
| --- | --- | --- | --- | --- | --- |
| `77c1a9ed` | 12 | 735 | 7 | 0, 0, 0 | 0.8, 1.2, 1.1 |
| `74ff9007` | 43 | 508 | 80 | 3, 0, 0 | 7.4, 2.6, 2.2 |
| `77c1a9ed` | 33 | 692 | 4 | 0, 0, 0 | 0.8, 1.3, 1.1 |
| `74ff9007` | 4 | 556 | 77 | 7, 9, 9 | 1.1, 3.2, 5.7 |
| `77c1a9ed` | 1 | 766 | 6 | 0, 0, 0 | 0.8, 1.2, 1.2 |
| `74ff9007` | 2 | 549 | 71 | 7, 9, 9 | 1.1, 1.9, 6.1 |

A call takes 34% more CPU than in the release, by the medians, which is as before within the noise. Fewer calls fail, but as many windows are missed, and verdicts after the power loss were late in every run. No run broke a rule of safety.

## The half-length peak

`b56425c3` took turns with `77c1a9ed` on 32 AMD EPYC cores that ran nothing else, each with its own defaults and its AOT cache. So only the new commit had standbys.

```sh
awk '/^(duration_s|at_s|for_s|recover_s) = /{$3=int(($3+1)/2)} 1' workloads/peak.toml > peak.toml
./tern bench peak.toml --scale 0.1
```

| commit | CPU-seconds waited for the hypervisor | calls a CPU-second | rules missed | windows missed, of 531 | calls failed in each fault | longest wait in each, s |
| --- | --- | --- | --- | --- | --- | --- |
| `77c1a9ed` | 11 | 8,356 | 7 | 1 | 0, 0, 0 | 0.91, 1.35, 1.27 |
| `b56425c3` | 46 | 5,740 | 7 | 54 | 0, 0, 0 | 1.21, 2.00, 1.50 |
| `77c1a9ed` | 58 | 8,413 | none | 0 | 0, 0, 0 | 0.77, 1.31, 1.34 |
| `b56425c3` | 149 | 6,242 | 7 and 8 | 67 | 0, 0, 0 | 2.75, 1.67, 1.59 |
| `77c1a9ed` | 91 | 8,318 | none | 0 | 0, 0, 0 | 1.00, 1.42, 1.32 |
| `b56425c3` | 9 | 6,719 | 7 | 1 | 0, 0, 0 | 1.17, 1.65, 1.58 |

**A call takes 34% more CPU, by the medians:** 160 µs against 120, and 149 in the quietest run. The release passed two runs of three, and the new commit none. No run broke a rule of safety.

The median confirmation rose from 0.28 to 0.52 s, and memory from 31 to 36 GiB. The median call stayed between 9 and 10 ms.
In the new commit's first run, 28 calls outside the faults were refused as `OVERLOADED`.
The bench put 82% and 98% of the late calls of its two bad runs down to slow syncs. In the second, the control missed the same windows. All nodes share one machine's disk, and we did not test whether the standbys' writes slowed it.

## With standbys off, at a quarter of the length

`6f1b3e65` took turns with `77c1a9ed` on 32 AMD EPYC cores, with standbys off in both, as they are by default in the release.
There was no time for the half-length peak, so these runs were half as large and half as long, with no AOT cache. Their figures cannot be compared with the last table's.

```sh
awk '/^(duration_s|at_s|for_s|recover_s) = /{$3=int(($3+3)/4)} 1' workloads/peak.toml > peak.toml
./tern bench peak.toml --scale 0.05 --untrained --set standby.at_founding=false
```

| commit | CPU-seconds waited for the hypervisor | calls a CPU-second | rules missed | windows missed, of 285 | calls failed in each fault | longest wait in each, s |
| --- | --- | --- | --- | --- | --- | --- |
| `77c1a9ed` | 352 | 3,343 | 6 to 9 | 35 | 30,067, 0, 0 | 11.47, 1.44, 1.42 |
| `6f1b3e65` | 97 | 3,322 | 7 | 4 | 0, 0, 0 | 0.84, 1.31, 1.34 |
| `77c1a9ed` | 442 | 3,460 | 7 | 14 | 0, 0, 0 | 0.82, 1.29, 1.32 |
| `6f1b3e65` | 123 | 3,523 | 7 | 24 | 0, 0, 0 | 0.90, 1.38, 1.31 |
| `77c1a9ed` | 173 | 3,430 | 7 | 2 | 0, 0, 0 | 0.82, 1.52, 1.29 |
| `6f1b3e65` | 52 | 3,587 | 7 | 4 | 0, 0, 0 | 0.83, 1.40, 1.33 |

**Without standbys, the CPU is the same within the noise:** 284 µs a call against the release's 292, by the medians. The median call took 9.5 ms against 8.3. No run passed, and none broke a rule of safety.

This suggests that standbys account for most of the 34% above, but does not prove it. Fixed costs and the JIT make a call more than twice as dear here, and the release's runs had the noisier cores, so a small cost would be hidden.
The half-length peak has not been run on the new code with standbys off.

In the release's first run, the node `frankfurt-1` exited by itself, and calls failed in that region's kill. Its log was not kept, so the cause is unknown.
