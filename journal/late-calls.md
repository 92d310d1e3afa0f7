# Why a call was late: stalls and a control

Rule 7 allows 100 ms of stalls in 10 s. The bench said which windows missed it and nothing more, so each miss left us guessing among
the collector, the disks, the generator and the machine. [The bench's page](../tools/bench/README.md#why-a-window-was-missed) says how to read what it prints now. This page says why it is built so.

## What was chosen

**Nodes log their own stalls.** Operators need the same facts as the bench, and a log outlives a node that is killed. Times are on the
monotonic clock, because workloads step the wall clock. A busy node had some stall in nearly every second (about 300 lines and up to 300 kB in one run of `failover.toml`), so
by default only seconds with a stall of 100 ms are logged, and the bench asks for all.

**Late calls are counted by the 10 ms in which they were scheduled,** and not listed. A run in which millions are late then has a result of
bounded size, and a call that is on time costs two comparisons.

**Only a call's time up to its limit is held against the stalls.** A call that waits for a second overlaps nearly everything, and all
but the first 20 ms of that are no cause of its being late.

**Each call gets one cause.** A collection also makes every loop lag, and shares that add up to 300% rank nothing. So the longest stall wins, and
among stalls of like length, the one that can bring the others about.

**The control shares no code with a node,** or it would share Tern's faults. It uses datagrams, so that it needs no reconnecting when a machine comes
back. On one machine it is a process of its own, so that the generator's collections do not make it miss.

## What it costs

All figures are from virtual machines of 8 cores. Two ways of timing a loop were tried, with `players.toml` at 0.2.

| a loop is timed by | CPU of the watch's thread, on each of three nodes |
| --- | --- |
| an empty task, sent to it every 10 ms | 1.1% of a core in two runs, and 1.4% in a third |
| a timer of its own, every 10 ms (kept) | 0.7% in both of two runs |

That leaves out what the loops spend on waking. All servers together used 1.08 and 1.14 cores with tasks, and 1.23 and 1.13 with timers, but those builds differed in other changes too, so this
does not show which is cheaper in all. With `players.toml` at 1 and the dearer thread, the servers used 2.07, 2.14 and 2.11 cores, and with the watch's thread
never started, 2.10, 2.09 and 1.94. The means differ by 3%, which three runs cannot tell from noise. What the control's 300 syncs a second cost Tern on a shared disk was not measured.

## What it found at once

| run | it said |
| --- | --- |
| `players.toml` at 0.2, in the steps of a run across machines, with one node frozen for 0.4 s by hand | "100% process not running (local-2); the control passed". That was the node. |
| `players.toml` at 1, three runs, all missed or void | 99 to 100% generator lag, and the control passed. |
| `failover.toml` with default settings, six nodes on 8 cores | Of the misses in 56 windows, 27% failed outright, 22% were generator lag, 13% lagging loops, 10% shard moves and 10% cold reads. The control missed none. |

A wrong guess: I took the generator's lag for too few lanes, and runs with `--lanes 2` passed. But two is what that workload gets anyway. The
later build also kept the generator in memory that it had touched before the run, which is the likelier cure.

## What it cannot tell

It does not know which node served a call or led its group, so it may name a node that had no part. It does not time the store's apply thread, a
gateway without hosts, or the network. On a machine that stalls all the time, every call overlaps something, and the shares say little. The steps of a run across machines
have been tried only with all processes on one.
