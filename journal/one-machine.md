# The four workloads on one large machine

Every run of the work on lateness that had 32 cores is on this page. All machines are virtual, and have one disk. *Quiet* means that nothing else ran on the machine, and
that `db48508` and the newer commit took turns. *Shared* means that builds and unit tests ran beside the bench, at a low priority.
The newer commits ran with `--defaults`. `db48508` has no such mode, so its bench tuned its nodes to each workload. No run had a safety violation.

## The peak

`peak.toml` at 0.2, quiet, in the order run for each commit. None passed.

| commit | windows missed, of 1,149 | rule 8 | calls a CPU-second | longest wait for the kill, s | for the pause | for the power loss | confirmation p50, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `db48508` | 44, 89, 48 | held, missed, missed | 14,825; 14,350; 14,240 | 1.82, 1.97, 2.28 | 1.84, 1.43, 1.88 | 1.75, 1.58, 1.43 | 156 |
| `606c334c` | 121, 77, 326 | held, held, missed | 11,680; 11,117; 11,097 | 0.89, 1.07, 0.90 | 1.25, 1.84, 1.63 | 1.52, 1.53, 1.50 | 301 to 326 |

**The newer commit takes 29% more CPU, misses more windows, and confirms half as fast.** Its median call takes 5.0 ms against 7.2, and a kill costs half as long a wait. Slow syncs overlapped 96, 66 and 30% of its late calls;
in the third run the generator's lag overlapped 36%, and lagging loops 24%. The control missed in 85 of the first run's windows, and hardly at all in the other two. The machine's cores waited 13 to 167 s a run for their hypervisor.

These runs came last, and they put [the choice of a 4 ms beat](wake-ups.md#the-beat-went-back-to-4-ms) in doubt. `db48508` has 6 ms, and so syncs a third less often. We chose 4 from `players.toml` and from sockets,
without running the peak with both. The best run below had 6 ms, though on another machine. **The peak with each beat, in turn, is the next thing to run.**

The same workload, shared, one run each:

| commit | windows missed, of 1,149 | what the late calls overlapped | calls a CPU-second | longest wait for the kill, the pause and the power loss, s |
| --- | --- | --- | --- | --- |
| `687bd790` | 30 | slow syncs in one window of 10 s, which the control missed too | 12,936 | 0.92, 1.63, 1.14 |
| `687bd790`, profiled for 40 s | 124, and rule 8 | slow syncs from 250 s on; the control missed in all but two | 11,943 | 0.89, 1.70, 1.45 |
| `a6553e8b`, profiled for 40 s | 2 | loads of actors that [waited on purpose](wake-ups.md#what-failed-and-wrong-guesses), since removed | 20,455 | 0.90, 1.04, 1.44 |

**The one disk decides.** Fifteen replicas sync on it 4,500 times a second, and write about 230 MB/s: 87 of log, and the rest folds, merges and partly filled blocks. When it stalls, it stalls
all three replicas of every region at once, so a majority hides nothing. In the worst seconds of the second run it was given no more to write than before, and took ten times as long.
We suspect the machine beneath it, and did not prove that.

We looked for bytes to save, and found few. In the peak cut to two regions, with 48,000 calls a second, the hosts committed 11 MB/s:

| what | MB/s |
| --- | --- |
| deltas of single-instance actors, of which 1.4 is their tables of clients | 3.2 |
| whole states of those, because the update changed over half of the state | 1.7 |
| the journals of multi-instance updates | 1.9 |
| the hot lobby and its copy | 1.5 |
| other multi-instance actors and their copies | 1.7 |

We had guessed that states were being written whole because their tails of deltas were full. That was 0.1 MB/s.

**Most of the CPU does not depend on the load.** On `687bd790` the same five regions took 7.2 cores for 48,000 calls a second and 9.3 for 121,000.
That is why [the next work](wake-ups.md) went into rounds and wake-ups, and not into calls.

## The lobby

`lobby.toml` at 0.5. Only the latency target was ever missed.

| commit | machine | windows missed, of 690 | the worst, % on time | calls a CPU-second | confirmation p50, ms |
| --- | --- | --- | --- | --- | --- |
| `db48508` | quiet | 0, 14, 20 | 99.3, 97.8, 98.6 | 48,346; 50,283; 50,334 | 350 |
| `054621e7` | quiet | 14, 12, 10 | 95.7, 98.4, 97.2 | 42,464; 42,490; 43,677 | 573 |
| `687bd790` | shared | 0 | 99.6 | 41,528 | 565 |

**`054621e7` is no better than `db48508` here, takes 18% more CPU, and confirms later.** It had a beat of 6 ms, and did not yet [stage large saves](staged-saves.md).
Its worst window was 110 to 120 s in all three runs. The bench put 89 to 99% of the late calls down to slow syncs, and the control missed in 30 of those 36 windows.

That window is probably Tern's own doing. It follows 20 s of slow storage in the lobby's region, through which the other regions keep their journals. In the shared run the disk's writes rose from 250 to over 700 MB/s
during the fault, and at about 112 s it was told to discard 700 MB in one second, when syncs took up to 49 ms. So the stall seems to be that of freeing merged files, on twelve replicas at once. Each paces that by itself, as if
the disk were its own. We did not try a slower pace, since it holds more disk while a cluster is being loaded.

## Ownership

`ownership.toml` at 0.2, quiet:

| commit | verdicts | calls a CPU-second | the miss |
| --- | --- | --- | --- |
| `db48508` | passed, passed, missed | 8,628; 9,153; 7,698 | 88% of bystanders were on time in the leave, while the hypervisor took much of the machine |
| `687bd790` | passed, passed, missed | 6,633; 6,405; 5,090 | 11 windows of 588, the worst at 98.1%; 82% of the late calls overlapped slow syncs, and the control passed |

`687bd790` is from before the work on wake-ups, and **takes a third more CPU than `db48508`** at this light load. No later commit was run.

## Players, and Pekko

`players.toml` at 4 is 400,000 calls a second on three replicas. Pekko wrote to one PostgreSQL, with no replica. All these runs were on the shared machine, one after another.

| | keys | calls/s | p99, ms | calls a CPU-second |
| --- | --- | --- | --- | --- |
| Tern, `8cbb9f4b` with a beat of 4 ms | Zipf | 400,000 | 8.7; 9.3 | 136,664; 121,708 |
| Tern, `18f9be23` | uniform | 400,000 | 9.3; 10.8, and the second missed two windows at 98.9% | 119,189; 109,380 |
| Pekko | Zipf | 50,000 | 4.6; 7.7 for updates | 7,424; 7,027 |
| Pekko | Zipf | 80,000 | 5,001; 2,030, with errors | 10,333; 10,738 |
| Pekko | uniform | 200,000 | 55.7; 37.2 for updates | 23,177; 23,335 |
| Pekko | uniform | 250,000 | 17.7; 15.1 for updates | 28,148; 28,161 |
| Pekko | uniform | 300,000 | 53.5 for updates | 32,792 |

Pekko's second run with uniform keys overlapped the start of a full build. Its median call is still faster: where it kept up, 0.3 to 0.6 ms for a read and 1.4 to 5.1 for an update, against 5 to 6 for Tern's calls.

## Other faults

We made two more workloads from the peak, to see what the four do not show. Both ran once, on `687bd790`, shared.

- At 0.08, with a wiped disk, an isolated node, a rolling restart of two regions, a wave of reconnections and a step of the clock. No fault cost more than 0.17 s of calls. One window of slow syncs missed the latency target, at 98.6%.
- At 0.05, with larger states, more skew and bursts, through one slow disk, a bad link, a one-way partition, paused zones and the power loss of a whole region. It met every rule, but was void, because of
  [the client's backlog](caller.md#the-backlog-of-an-outage).
