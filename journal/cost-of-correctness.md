# What the correctness work cost

Between `db48508` (*old*) and `509fe44` (*new*), a task came to take three commits where it took two, a hot copy came to show a state
and give verdicts only once they are saved, and each multi-instance update gained a stream position. Checks that are always on, scrubbing
and parity were added too. We measured them all together, so no figure here says which change cost what. Later commits were not measured.

**By the medians, a CPU-second serves 4% fewer calls in `peak.toml` and 15% fewer in `players.toml`. The 99th percentile of confirmation
rose from 328 to 598 ms, and that of visibility from 307 to 504 ms.** No run had a safety violation. One new run of the peak missed rule 7,
and no old run did.

The two commits took turns, old first, with no warm-up round, on a virtual machine of 32 AMD EPYC cores that ran nothing else. Each brings
its own bench. Every run is shown, in the order in which it ran.

```
./tern bench workloads/peak.toml --scale 0.05 --report peak.json      # 6 minutes
./tern bench workloads/players.toml --scale 4 --report players.json   # 80 s
```

## The peak at scale 0.05

This is 30,172 calls a second. The target's scale of 0.2 was not run, for lack of time, so the CPU figures cannot be held against that target.

| | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| verdict | passed | passed | passed | **missed** | passed | passed |
| calls a server CPU-second | 7,699 | 6,935 | 7,167 | 6,526 | 6,937 | 6,872 |
| windows that missed rule 7 | 0 | 0 | 0 | 1 of 865 | 0 | 0 |
| worst window, % on time | 99.81 | 99.80 | 99.68 | 98.93 | 99.81 | 99.81 |
| confirmation p50 / p99, ms | 159 / 328 | 216 / 598 | 160 / 330 | 216 / 598 | 157 / 328 | 216 / 598 |
| visibility p50 / p99, ms | 202 / 307 | 226 / 504 | 202 / 309 | 232 / 504 | 202 / 307 | 225 / 504 |
| tentative updates rejected, in a million | 6.8 | 2.1 | 0.4 | 3.9 | 9.8 | 4.7 |
| worst hot backlog | 1,353 | 6,321 | 1,366 | 6,349 | 5,797 | 6,234 |
| peak memory, GiB | 39.5 | 41.7 | 39.4 | 41.6 | 39.4 | 41.8 |
| between regions, MB | 820 | 833 | 820 | 833 | 823 | 834 |
| calls that failed in the three faults | 16 | 5 | 1 | 9 | 23 | 11 |
| longest wait in a fault, ms | 2,007 | 1,778 | 1,876 | 2,114 | 1,810 | 1,696 |
| `player_read`, % on time | 99.825 | 99.818 | 99.831 | 99.797 | 99.817 | 99.816 |
| `player_update` | 99.826 | 99.816 | 99.834 | 99.791 | 99.817 | 99.817 |
| `inspect` | 99.831 | 99.818 | 99.837 | 99.813 | 99.812 | 99.812 |
| `gift` | 99.842 | 99.836 | 99.841 | 99.836 | 99.844 | 99.847 |
| `match_update` | 99.822 | 99.823 | 99.838 | 99.804 | 99.820 | 99.815 |
| `match_read` | 99.841 | 99.832 | 99.840 | 99.810 | 99.831 | 99.841 |
| `match_end` | 99.763 | 99.818 | 99.796 | 99.769 | 99.791 | 99.796 |
| `guild_read` | 99.896 | 99.939 | 99.908 | 99.894 | 99.918 | 99.929 |
| `guild_update` | 99.882 | 99.937 | 99.900 | 99.895 | 99.913 | 99.922 |
| `lobby_seat` | 99.884 | 99.950 | 99.900 | 99.929 | 99.931 | 99.952 |
| `score` | 99.883 | 99.887 | 99.885 | 99.934 | 99.846 | 99.869 |
| `login` | 99.996 | 100.000 | 99.996 | 99.992 | 100.000 | 99.998 |
| `logout` | 99.799 | 99.791 | 99.783 | 99.758 | 99.783 | 99.766 |

The window that missed was `match_read` from Singapore at 90 to 100 s, before any fault, and we did not find why. Every new run was dearer
than every old one, but the medians differ by less than the old runs do among themselves. The task's third commit does not show in the share
of `match_end` that is on time; its latency was not recorded.

## Players at scale 4

This is 400,015 calls a second, with no tasks and no multi-instance actors. All six runs passed every rule.

| | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| calls a server CPU-second | 112,217 | 111,788 | 117,686 | 95,659 | 105,610 | 95,128 |
| `read`, % on time | 99.837 | 99.972 | 99.970 | 99.896 | 99.979 | 99.876 |
| `update`, % on time | 99.838 | 99.970 | 99.972 | 99.895 | 99.978 | 99.878 |
| p50 / p99, ms | 8.3 / 14.9 | 8.6 / 14.1 | 8.2 / 14.0 | 9.7 / 15.9 | 8.8 / 14.3 | 9.5 / 15.6 |

The new commit was dearer in each pair, by 0.4%, 19% and 10% of the calls, and the two ranges overlap. So a cost is likely, but three runs
do not fix its size. We did not profile it.
