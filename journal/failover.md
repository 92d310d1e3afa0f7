# Failover under load: which misses were real

The first runs of every workload missed rules 7 and 8, on a machine with a load average of 40 and more. That
proved nothing either way. So each workload was given a quiet virtual machine of its own, with 8 cores, 32 GiB
and 24 GB of free disk for all its nodes, the link emulator and the generator. A temporary patch of the
generator listed each late call with its time, op, region and answer. These machines differ in speed, and most
figures below are single runs.

Much that we had feared did not show. Actors that are cold after a failover, shards moving back, a lost replica
of the directory, logins, one-way cuts and a join broke no rule. Six things did show.

## The compiler was the load

In the first minute of `tour.toml`, nine nodes spent up to 3.5 cores on the optimizing compiler, about as much
as on everything else. Each restart repeats that for one node. The first 90 s of `tour.toml`, one machine each:

| the optimizing compiler | on time at 0-5 s | windows of rule 7 missed, of 91 |
| --- | --- | --- |
| as it comes | 85.3% | 2 |
| `SCHED_IDLE` | 95.2% | 6 |
| **niceness 10** | 98.2% | 0 |
| switched off | 99.9% | 0 |

With `SCHED_IDLE` the compiler gets so little that the slow, profiling code runs for much longer. Without the
compiler, the loops of a warm node cost half as much again. So a node now lowers its compiler's priority by 10.
Linux shares the processors among sessions before it looks at niceness, so a bench keeps its nodes in one session.

Less inlining (`InlineSmallCode=1000`, `FreqInlineSize=120`, `MaxInlineLevel=9`) halves the compiler's work, and
`lobby.toml` was then on time from its tenth second. We did not keep it: `players.toml` at scale 1 fell from
95,900 and 98,600 calls a CPU-second to 85,000 and 93,500. It suits a machine with fewer cores than nodes.

## Callers abroad waited out the dead host

Within a region, calls were answered again 0.4 s after a kill and 0.9 s after a pause. From other regions they
took 1.8 to 2.0 s, because a forwarded call waited its full time for a host that was gone. It is now sent again
when the owner abroad changes.
The longest wait of any call, from any region, and none failed:

| run | kill | pause | silent power loss | rolling restart |
| --- | --- | --- | --- | --- |
| `tour.toml`, scale 1 | 0.79 s | 1.34 s | | 0.54 s |
| `peak.toml`, scale 0.03, less inlining | 0.53 s | 1.29 s | 2.08 s (3 calls over 1.5 s) | |
| `peak.toml`, scale 0.05 | 0.68 s | 1.83 s (1 call over 1.5 s) | 2.11 s (5 calls over 1.5 s) | |

We did not find out what those few slowest calls waited for.

## One failure that never ended

When commits moved from 2 to 4 ms apart, `tour.toml` fell to 78% on time in Virginia for at least 35 s after a
kill, with CPU to spare. Half of the calls took 20 to 80 ms. A refused commit is reported 20 ms late, and those
sent meanwhile are refused as too early if they share a shard with it, as all do on the host of a hot lobby. At
2 ms the window of eight commits had filled within those 20 ms, and so had ended the chain by luck. Now a lane
sends nothing new after a failure until all in flight is through.

## Keys that nobody had used yet

In `ownership.toml` the only calls to fail in a leave were first calls to matches minted in the leaving region:
0.13% of the affected calls, of 0.5% allowed. They failed until the leave ended, so a larger region would have
broken rule 8. The heir now creates such an actor at the sealed shard's word.

## A returning replica slowed its leader

When a wiped node came back, its whole region's calls took 40 to 360 ms for 2 s. The leader read the old entries
from its disk on the loop that also commits. Responses from a follower that is far behind are now handled in the
background. The wipe in `ownership.toml` cost 0.29 s of traffic before and 0.17 s after, so part of the cause
remains. We did not profile it.

## Copies wrote their whole state

`lobby.toml` at scale 0.05 filled the disk in 80 s. A copy that got two pushes between saves wrote all of its
1 MiB. Writing the difference took the machine's disk traffic from 490-550 MB/s to 160 in `lobby.toml`, and from 257
to 76 in `peak.toml`.

## Verdicts

Every finished run of an unchanged file with the default settings, or as noted, oldest first. None had a safety
violation, and none missed rule 9 or 10. Several more were lost to a full disk or to heaps that did not fit. The
code changed between runs, and also for other reasons than those above.

| workload, scale | before the fixes | with some | with all |
| --- | --- | --- | --- |
| `tour.toml`, 1 | passed twice | rule 7 (the endless failure); rule 6 (the bench's own kill); rule 7, at 98.8% | rule 7: 3 windows of 129, the worst 98.7% at 15-25 s |
| `ownership.toml`, 0.05 | rule 7, at 98.7% in its first 20 s; passed at 0.03 | **passed**; rule 6 (the bench's own kill) | not run |
| `peak.toml`, 0.05 | rule 7, at 87% | rules 6 (full disk) and 7; rule 7 at 0.04; passed at 0.03 | **passed**, and at 0.03 |
| `lobby.toml`, 0.05 | rule 7, at 84% | rule 7 in one window of 358, at 98.7%, with heaps of 1 GiB; twice rules 7 and 8, once void | twice rules 7 and 8, and void: the generator fell behind |

The runs before the fixes had the compiler's priority lowered from outside, but for one of `tour.toml`.

## At a real load

`failover.toml` gives a region of three nodes 30,000 calls a second of peak's mix, and hits its busiest node. Each run had a virtual machine of
8 cores. Seconds lost, and the longest wait of any call from either region:

| build, scale | verdict | pause | kill | power loss | rolling restart of all three |
| --- | --- | --- | --- | --- | --- |
| `37ff1fc`, 0.06 | rule 7, one window | 0.89; 1.24 s | 0.22; 0.93 s | 0.49; 1.12 s | 1.67; 1.85 s |
| shorter deadlines, 0.05 | passed | 0.52; 1.19 s | 0.11; 0.92 s | 0.32; 0.93 s | 2.19; 0.95 s |
| `e3de42e`, 0.06 | passed | 0.76; 1.16 s | 0.27; 0.93 s | 0.52; 1.31 s | 1.36; 1.79 s |
| `b5b12e1`, 0.06 | passed | 0.70; 1.16 s | 0.27; 0.93 s | 0.36; 1.20 s | 1.39; 0.99 s |
| `4491b3a`, 0.06 | passed | 0.45; 1.37 s | 0.25; 0.93 s | 0.39; 1.13 s | 2.41; 1.29 s |
| the same | passed | 0.44; 1.36 s | 0.23; 0.57 s | 0.42; 1.07 s | 1.29; 0.94 s |

No rolling restart failed a call. The only calls to fail were tentative updates that their host had not journaled, 69 in a run at most.
The slowest calls that we traced were first reads of a copy. One cause, a subscription that had gone to a host that was no more, is mended in
`4491b3a`. One kill still had such a wait, so there is another.

**We left the 800 ms alone.** Cutting 300 ms would save a third of a region's calls for that long, and [membership](membership.md) shows what
it would do with pauses of 400 and 600 ms. The store's leader is already replaced within the same time.

A graceful stop costs more than a kill. Most of its late calls come in the seconds in which the node's new JVM starts on the same 8 cores, and
its replica catches up. We did not separate the two. Once the stop of the second node held calls of every kind for 0.7 s and more; we did not find why.

## The tour on a crowded machine

On a slower machine of 8 cores `tour.toml` missed 29 windows, the worst at 78%, and was void. With less inlining another missed 8. So a local cluster
with more nodes than cores now goes without the optimizing compiler. Of six such runs, one passed, and four missed one window, always the same.
So did a run on 16 cores, with that compiler. The sixth and latest, on `b5b12e1`, missed 12 windows and rule 8, at 96.6% and 97.7%; we do not know why.

That window is the 1,302 steady `cheer` calls from virginia, of which 13 may be late. They all go to one actor in oregon, through one node, and 13 of them
are under way in the last 80 ms before four faults begin. If those faults pick that node, these calls count as steady and cannot be on time, and one more
is a miss. No change to the system can mend that, and we have not changed the rule or the file.

## Open

- `lobby.toml` does not pass on 8 cores. It was 100.00% on time when calm, until the lobby's saves were paced anew
  and the heaps shrank to 964 MiB. Since then it is about 97%, but 99.95% while the sequencer is cut off. So the cost
  lies in ordering or pushing. Arrays of 1 MiB, which G1 treats as humongous in so small a heap, are a suspect:
  the late calls come in stalls of 30 to 130 ms on the lobby's hosts, and the collector's threads went from 0.1 to 0.3 cores.
- A region that is leaving refuses tentative updates, and one that has left refuses every call to a
  multi-instance actor. None of our workloads keeps ordinary sessions there; one that did would miss rule 8.
- A call that is in flight when a fault begins counts as steady. `tour.toml` has a rare op with only 707 steady
  calls in one region, and 6 or 7 of them are lost that way, where 7 are allowed.
- After a whole region's power loss, rule 6 was missed twice on the overloaded machine, by 0.02%. The late
  attempts were sent just as the first assignment let the clients' backlog onto cold hosts. We think that they aged
  in the sockets, where a host's clock for them has not started. It never happened on a quiet machine, nor in two
  runs on the busy one since hosts queue their calls themselves. That is not proof.
