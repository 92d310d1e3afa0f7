# The status of 73e3d2378

What was measured, missed and not run between `c06151e8` and `73e3d2378`. [The status](status.md) goes on from here.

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
| Two round trips for a call, and fewer beats | [commit-hops.md](commit-hops.md), [cost-of-a-beat.md](cost-of-a-beat.md) |
| One link for all actors' journals and pushes. A late standby is sent only what lasts | [link-flow.md](link-flow.md), [catching-up.md](catching-up.md) |
| A lobby keeps nothing for each player. Full gateways | [pooled-updates.md](pooled-updates.md), [full-gateways.md](full-gateways.md) |
| Store groups grow | [store-growth.md](store-growth.md) |
| The server starts tasks, which can sleep. Lazy reminders. Game parts. An audience for each login service | [server-tasks.md](server-tasks.md), [due-reminders.md](due-reminders.md), [game-parts.md](game-parts.md) |
| A game's own settings and metrics, upgrades in the test kit, and a whole archive | [second-studio.md](second-studio.md) |
| A throttle in place of wide bans | [quarantine.md](quarantine.md#a-throttle-in-place-of-wide-bans) |

## Timed in turn

The peak with one busy region of 60,000 calls a second and two nearly idle ones, with standbys and no fault, on 32 cores that ran nothing else. Nodes were untrained, with `store.memory_mib = 768`.
Each pair of rows had a machine of its own. A star marks a run whose cores waited over 80 s for the hypervisor, which raises every figure.

| commit | µs a call | windows missed, of 176 |
| --- | --- | --- |
| `c06151e8` | 77.6, 81.9, 80.5 | 9, 8, 8 |
| `2a2abd25`, with late folding | 74.5, 80.0, 73.7 | 8, 8, 8 |
| `c06151e8` | 81.5, 80.4, 87.9\* | 8, 8, 42 |
| `6fd8a12d`, with early messages, placement and the new tables too | 83.9, 83.5, 89.6 | 1, 1, 8 |
| `2a2abd25` | 123.2\*, 83.5, 81.4 | 107, 9, 8 |
| `19a6f9c0`, before the cheaper beats | 96.0\*, 85.8, 87.8 | 24, 8, 1 |
| `c06151e8` | 87.0\*, 118.6\*, 100.3\* | 15, 123, 61 |
| `5fcb1d82`, with the cheaper beats and the link | 68.0, 103.0\*, 68.9 | 1, 87, 1 |
| `c06151e8` | 91.3, 88.3, 80.8 | 8, 8, 9 |
| `9409714e`, the last code | 82.8, 72.8, 75.6 | 9, 1, 2 |

**On a quiet machine a call takes 76 µs where it took 88, by the medians, and the goal is 50. No run passed.** The ranges overlap a little.
The window that always misses is `match_end` from singapore, by one or two calls of 90. The median call takes 2.5 ms longer than in the release.

[The half-length peak](half-length-runs.md) shows no gain beyond its noise: 7,289, 7,906 and 5,113 calls a CPU-second, against 7,274, 6,648 and 6,284. The third pair was starved, and no run passed. Not timed in turn: the lobby, and sockets.

## Measured once

On one machine, which was two to four times overloaded, unless said. Each page has the method.

| what | result | goal |
| --- | --- | --- |
| [The peak at full size](where-time-goes.md), five times, on 45 to 63 servers | 14, 16, 25, 34 and 43% of players' updates on time. The last kept every safety rule and every standby, was not void, and took 156 µs a call. The control missed most windows in each | passes; 50 µs |
| [The lobby at full size](full-size-lobby.md), twice, on 15 servers | Unsafe and void both times: 24 and 32 million updates had no verdict when time was up. Nothing was forked, lost or applied twice | passes |
| [Three machines against 24](store-growth.md#three-machines-against-twenty-four) | Twice the calls within a p99 of 200 ms, on worse machines | fourfold |
| [The peak on 500 machines](thousand-machines.md#again-with-standbys-and-at-most-16-groups) | One region never came into service | 200 µs |
| A standby's cost, over none, before the cheaper beats | 20% more CPU; 65% more bytes to disk | 10%; 60% |
| The tables' writes; a `match_end` | 14% fewer; 18% cheaper | half; half |
| `lobby.toml` at 0.5 and half length, and `lobby-drain.toml`, on `d4967ef2` with counters, on a quiet machine | Both missed. The first had no result in 420 s, and the second had 16 million left after 100 s. The machine's one disk was at its limit in both | pass |
| A drain | 358 bytes to disk an update; first verdicts after 8 to 12 s, since they wait for a rebase of the whole queue | 250; 2 s |
| The ordering thread | 0.31 µs an update alone, and 0.5 to 0.75 on a shared node | 0.4 |
| The link | A quiet actor's verdict beside a backlog at 8 Mbit/s takes 0.35 s, and took 10. It adds about 900 lines more than it deletes, and shipping is not on it | fewer lines |
| A pooled update, on the copy's loop | 2.6 to 2.9 µs with emulated gateways. From real sockets 10 µs, and [the lobby collapsed](full-gateways.md#half-a-million-again) at 100,000 a second | 4; 150,000 |
| An idle present player; an idle watcher, with the shipped clients | 8.4 to 9.4; 6.5 to 7.3 µs a second | 8; 0.7 |
| A call over a socket; a push | 4.4 times the floor; 21 µs | 2.3; 20 |
| [Half a million sockets](full-gateways.md#half-a-million-again), twice, on 42 servers | 504,363 held, at 1,100 µs a call. Unsafe both times. In the second, a kill swamped its region | |
| A region that grows from 3 nodes to 24 and shrinks, three times, at about 70 calls a second | No call failed as it grew. As it shrank, up to 7 calls of 10,395 did, since three starved nodes opened 900 shards at once | none |
| A bystander during a daily reset | 6.2 ms, against 3.5 | under twice |
| A post with its rank; a lookup in an index, at a million players | 63 to 84%; 5% of the rate at a thousand | half |
| A season of 90 days with daily posts, in the test kit | 147 and 245 s | seconds |
| [Backups](consistent-cut.md) | 2,000 fresh seeds restored whole on `16333f65`, and 21 of 40 failed without the cut's number. A million actors under load took 14 s, and failed no call | all pass |
| Other fresh seeds | 2,000 of `growth` on `15f54d11`. 1,980 more with the link, of which only some had thin links. None failed | 5,000 with thin links |
| [The check of the promises](../tests/promises/RESULTS.md), on the last code | In 46 scenarios with 1.6 million answers and 285 faults, no line about a loss or a wrong answer broke. 95 lines held, 46 were not exercised, and two of service broke: P-22 and P-17 | none breaks |
| `./tern test` | 6,481 passed and none failed, in 1,161 s, on `9409714e` with nothing beside it | 900 s |

## Tried by others than their authors

| protocol | result |
| --- | --- |
| The directory | A9002 and A9005. Not tried: a rebuild on both sides of a cut, and a deploy with two machines down |
| Late folding | A9001, A9003 and A9004. A copy of files has met no deploy, restore or leave |
| Early messages | 53 scripted promotions held. Not tried beside a restore |
| Results written once; leases of presence | Four and five scripted cases held |
| Witnesses that hold batches | One torn backup, since fixed. No deploy or leave |
| The link | Seven scripted cases held, of a deploy, a leave, a promotion and a restore |
| Tasks that the server starts, or that sleep | E9401, since fixed. Sixteen scripted cases held; whether each loss in a restore is listed was not checked |
| Pooled updates | Six promotions, a deploy and four restores held. An erasure had waited for a week, since fixed |
| Lazy reminders | They held beside trades and a leave. No deploy, promotion or restore |
| Growing groups; shipping only what lasts; full holders | 180 scripted runs held. R9501, since fixed, and R9502 |
| The game parts; minted keys; `@Added` | [A rebuilt game](second-studio.md) held through kills, a cut, a deploy and a restore. No promotion or leave |
| R9101's vectors; the stop throttle | **Only read** |
| `store.rejoins`; the fixes of R9401 and E9501; the lobby's last three changes | **Not tried** |

## Missed, of the house

- The tests take too long, and have not run on two cores. The audit's [move](audit-move.md) is incomplete, and the scripts in `tests/lint/old-files.txt` are still excused from the lint.
- The manual has 44,000 words. Most of the cut is text that moved beside its module. Only its author checked that no fact was lost, and its tables of waits were not checked against the code.
- `runtime/` has 165,000 lines of source, against 139,000 in `c06151e8`. [Built](#built) lists what they bought, but not line by line.
- Fourteen files have over 550 lines, among them `OwnedActor`, `ActorEffects` and `CallMessage`. The duplicates were not gone through, and nobody has read the whole change for what it made dead.
- E12 and E32 stay open, and leaks that end nodes still widen a ban.
- The memory budget is no proof. Followers' logs, peers' queues, promoted hosts and a link's large message lie outside it.
- The bench does not report the bytes that a call writes and sends.

## Not run

- The whole of `./tern audit`. Its `bad-code` ran once on an overloaded machine, and failed ([E34](bugs/E34-a-leak-costs-a-second-node.md)).
- Most of `./tern mutate`. Of 568 planted bugs 196 were caught, `guest-erasure-leaves-backlog` was missed, and 371 have no verdict. No plain case catches `store-votes-past-a-loss`.
- Thousands of fresh seeds on the very last code.
- The peak on 1,000 machines. A node of 100,000 sockets. The soak of `sockets-lobby.toml`. `lobby-drain.toml` on the last code.
- On real nodes: a leave, a promotion or a deploy during a backup; a witness that gives batches back; `host.silence_ms`.
- The Grafana dashboard has not been opened in Grafana.
- Many new tests were not seen to fail without their fixes: most unit tests of placement, the link's window, logins, pools, heartbeats, the throttles and the new interfaces for tasks, and most of those of tasks' earlier attacks.

## Unexplained, or rough

- `HeapIT` once ran a node out of memory. Its margin is wider now, but the death was never reproduced. One case of `SocketTest` fails on an overloaded machine.
- Several changes have no gain measured by themselves, among them two of the beats', the last two of failovers, the lobby's last two, and the window's floor for slow stores.
- On a crowded machine, sound nodes are sometimes named slow for some seconds. That counts against "All is well", which some tests assert.
- In one flood at 256 MiB, 6 of 187 accepted updates of shared actors were not read back within 25 s.
- A hot copy's tentative answer waits for its commit unless that takes 100 ms, so it is late wherever commits are.
- A group for each node is not the default. It halves a commit's time on separate machines, and nearly triples the logs' CPU.
- The market's seeds seldom catch the planted `REPLY_BEFORE_COMMIT`: none of 1,000 did on `c48d401b`.
- In one run of `OldDataIT`, a node fell silent as it founded a group, and growth waited for it.
- A new node that has kept no keys answers 401 while its login service is away.
