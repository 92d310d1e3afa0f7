# Status

What has been measured, missed and not run since `c06151e8`. [The known issues](../README.md#known-issues) list what is open.

## Next

1. The losses and wrong answers that have [a fix left to try](replaced-tests.md#is-a-fix-left-to-try): R9101, C9001 (a regression), A9005, G60, G161, G162, E8003, E8004, KN5, D113, KN10, and a stored result whose type changed. Then [T9001](bugs/T9001-verdicts-stop-while-standby-and-spare-lack-disk.md), which is new too, and R9102 and [four looser checks](replaced-tests.md#checks-that-are-looser-than-they-were).
2. [B9101](bugs/B9101-a-restored-region-never-served-some-shards.md), a hang after a restore. Also, two fresh seeds of `recovery` failed and were not traced. They were run on other commits, so they will not replay: a restore into a cluster whose regions were still joining, and a refused backup.
3. Why a call at a region's load costs no less than in `c06151e8`, though it did at `2a2abd25`.
4. [What stands in the way of the peak](where-time-goes.md#what-stands-in-the-way), and failovers that refuse nothing.
5. Not begun: [the lane](#the-lane), a hot copy's accounts, the peak over sockets, growing groups, and the studio's features.

## Built

| what | page |
| --- | --- |
| No package cycle but the API's | |
| One contract for tasks | [task-failures.md](task-failures.md) |
| Drops are counted, and a missing field fails a client | [counting-drops.md](counting-drops.md), [first-build.md](first-build.md) |
| True first reads, due reminders, and keys of other regions | [first-read.md](first-read.md), [due-reminders.md](due-reminders.md), [keys-of-other-regions.md](keys-of-other-regions.md) |
| A backup is one cut, and its restore a power cut. Erasures are final | [consistent-cut.md](consistent-cut.md), [restore-as-power-cut.md](restore-as-power-cut.md), [erasure.md](erasure.md) |
| No number is used twice. No remedy destroys the last copy | [number-floors.md](number-floors.md), [remedies.md](remedies.md) |
| One budget for a host's memory | [memory-budget.md](memory-budget.md) |
| A commit waits for a witness | [witnessed-commits.md](witnessed-commits.md) |
| The directory bears any two machines, and is rebuilt | [directory-members.md](directory-members.md) |
| A standby's followers only log. A task's step abroad waits at its receiver | [late-folding.md](late-folding.md), [early-messages.md](early-messages.md) |
| Fewer bytes at home, and cheaper tasks | [bytes-at-home.md](bytes-at-home.md), [cost-of-a-task.md](cost-of-a-task.md) |
| Work leaves a slow machine | [slow-machines.md](slow-machines.md), [hosts-and-leaders.md](hosts-and-leaders.md) |
| A backlog's results are written once | [results-written-once.md](results-written-once.md) |
| Leases for watches and presence, and prompt pushes | [watch-leases.md](watch-leases.md) |

## Timed in turn with `c06151e8`

The peak with one busy region of 60,000 calls a second and two nearly idle ones, with standbys and no fault, on 32 cores that ran nothing else. Nodes were untrained, with `store.memory_mib = 768`. Bytes are those of all nodes from 95 to 140 s. Each pair of rows had a machine of its own.

| commit | µs a call | windows missed, of 176 | worst window | MB/s to files |
| --- | --- | --- | --- | --- |
| `c06151e8` | 77.6, 81.9, 80.5 | 9, 8, 8 | 28 to 29% | 182, 184, 183 |
| `2a2abd25`, with late folding | 74.5, 80.0, 73.7 | 8, 8, 8 | 28% | 202, 200, 198 |
| `c06151e8` | 81.5, 80.4, 87.9 (much steal) | 8, 8, 42 | 28% | 183, 186, 184 |
| `6fd8a12d`, with early messages, placement and the new tables too | 83.9, 83.5, 89.6 | 1, 1, 8 | 98 to 99% | 183, 185, 184 |

**So no CPU is saved, where the goal is 50 µs, and no run passed.** The worst window was always `match_end`, which early messages have nearly mended. Not timed in turn: the half-length peak, the lobby, and sockets.

## Measured once

On one machine, which was two to four times overloaded, unless said. Each page has the method.

| what | result | goal |
| --- | --- | --- |
| [The peak at full size](where-time-goes.md), twice, on 45 and 48 machines | 14% and 16% of players' updates on time; rule 4 broken in both | passes |
| A standby's cost, over none | 20% more CPU; 65% more bytes to disk, and 110% to files | 10%; 60% |
| The tables' writes | 14% fewer | half |
| A `match_end` | 18% cheaper | half |
| The lobby's confirmations with no fault, p99 | 1,450 ms, but one window of ten missed | 1,500 |
| A drain | 392 to 505 bytes to disk an update; first verdicts after 5 to 13 s | 250; 2 s |
| A present player | 7.5 to 10 µs a second; it was 81. With the clients' default pings, 25 | 8 |
| A call over a socket | 5.7 times the floor | 2.3 |
| Fifteen scripts of known faults | [no loss or wrong answer](replaced-tests.md#trials-on-real-processes) | |
| `./tern test` on `b3f532f9`, with little beside it | 6,099 passed and one failed, in 1,331 s. That case was wrong, and passes as replaced | 900 s |
| Fresh seeds on `61cc2b6a`: of all kinds; of backups | 600 of 600; 1,999 of 2,000, and the one is [B9101](bugs/B9101-a-restored-region-never-served-some-shards.md) | |

## Tried by others than their authors

Each was tried beside deploys, promotions, restores and leaves, as far as this says.

| protocol | result |
| --- | --- |
| The directory | A9002 and A9005. Not tried: a rebuild on both sides of a cut, and a deploy with two machines down |
| Late folding | A9001, A9003 and A9004. A copy of files has met no deploy, restore or leave. Giving way was first tried at full size, and showed T9001 |
| Early messages | 53 scripted promotions held. Not tried beside a restore |
| Results written once; leases of presence | Four and five scripted cases held, in `KeptResultsTest` and `IdleRoomsTest` |
| The wait for a witness; leaving slow machines; R9101's fix | Not tried |

## Missed, of the house

- The tests take 22 minutes, and have not run on two cores. The manual is no shorter. The audit's [move](audit-move.md) is incomplete, and the scripts in `tests/lint/old-files.txt` are still excused from the lint.
- `OwnedActor`, `ActorEffects`, `OwnershipRecord`, `Copy`, `CopyReplicator`, `CallMessage`, `BatchOrderer`, `ShardMeta` and `TaskRun` are not split.
- The memory budget is no proof. Followers' logs, peers' queues and promoted hosts lie outside it. That the budget for tasks' runs ends a collapse on small heaps is shown only in the simulator.

## Not run

- The whole of `./tern promises`, `./tern audit` and `./tern mutate`. So nobody has checked clients' records against the promises since these changes, but for the quick audit and the bench.
- `lobby.toml`, `sockets.toml`, 100,000 sockets on a node, and the death of a full gateway.
- The restore of a million actors.
- Stored presence, stored results and standbys of `c06151e8` are in no test's old data. The first and the last were opened by hand.
- On real nodes: a leave, a promotion or a deploy during a backup; `tern gone --url`; the race of a drop with a rollout.
- Many new tests were not seen to fail without their fixes: most of those of tasks' attacks, KN4's and KN5's, `WatchLeasesTest`, `PushWindowTest`, `MergePlanTest`, `LagMeterTest` and `DirectoryFaultsIT`. The notices of waiting commands have none.

## Unexplained, or rough

- On a crowded machine, sound nodes are sometimes named slow for some seconds. That counts against "All is well", which some tests assert.
- In one flood at 256 MiB, 6 of 187 accepted updates of shared actors were not read back within 25 s.
- A hot copy's tentative answer waits for its commit unless that takes 100 ms, so it is late wherever commits are. 400,000 such updates were rejected as lost on starved hosts.

## Designs for what is not begun

### The lane

The gate and the connection keep order, so asking what has arrived can replace every timer that repeats. Any window that times a round trip takes a gate or a starved loop for a thin link, so count bytes.

1. One lane for each loop and remote host. An actor's stream starts again from its positions when the connection or either epoch changes, and that is the only repeat.
2. The lane pulls 64 KiB from each ready actor in turn. An actor is ready once its position is shipped, so the gate holds no bytes.
3. There are two numbers: bytes on the wire, returned on arrival, and room, which the receiver grants and returns when it has saved them.
4. Wherever a receiver now drops a message in silence, it must end that stream instead. List those places first.
5. Move journals onto it, then pushes, then shipping.

A hot journal must stay in the standby, or a promoted copy could give no true verdict. A holder that catches up could skip values that the log later replaces.

### `LogVector`, for growing groups

`c06151e8` stored the revision at position `groups`, which the reader does not know. So the founding count must reach `LogVector.read` through `ShippedEntry`, `LogSpan`, `StandbyRequest`, `FillStep`, `StandbyEntries.needs`, `StandbyRows` and `VectorRow`.
If one is missed, a promotion drops entries. R9101's fix changes the same vectors.
