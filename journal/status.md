# Status

What has been measured, missed and not run since `c06151e8`. [The known issues](../README.md#known-issues) list what is open.

## Next

1. What may be a loss or a wrong answer: [B9401](bugs/B9401-a-restore-left-two-sleeping-tasks-half-done.md), which has a seed, [C9401](bugs/C9401-players-left-late-among-half-a-million.md) and [T9401](bugs/T9401-failures-that-were-not-mended.md), which are not traced; E8003 and R9101, which have [a fix left](replaced-tests.md#is-a-fix-left-to-try); and a `SeasonBoard`'s ranks after a partial restore.
2. A standby's replicas begin on three nodes, and a full one now costs the region its standby. Then [M9401](bugs/M9401-a-pooled-update-gets-a-second-deadline.md), whose page has the fix, and [four checks that are looser](replaced-tests.md#checks-that-are-looser-than-they-were). That page also lists the lesser promises that are weaker.
3. The scripts of restores' known faults, and the backup of a million actors, on the last code. Attacks on what was [only read or not tried](#tried-by-others-than-their-authors).
4. [What stands in the way of the peak](where-time-goes.md#what-stands-in-the-way), and the lobby, which has not run on the last code.
5. The runs and the parts of the studio's work that are under [Not run](#not-run), and the house.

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

**A call now takes about 68 µs where it took 80, and the goal is 50. No run passed.** All three of the release's last runs met steal, so that saving rests on its quiet runs on other machines.
The one window that still misses is `match_end` from singapore, by one or two calls of 90. The median call takes 2 ms longer than in the release. Not timed in turn: the half-length peak, the lobby, and sockets.

## Measured once

On one machine, which was two to four times overloaded, unless said. Each page has the method.

| what | result | goal |
| --- | --- | --- |
| [The peak at full size](where-time-goes.md), four times, on 45 to 54 servers | 14, 16, 25 and 34% of players' updates on time. The last kept every safety rule, was void for its generators, and had no ready standby for frankfurt. The control missed most windows in each | passes |
| A standby's cost, over none, before the cheaper beats | 20% more CPU; 65% more bytes to disk | 10%; 60% |
| The tables' writes; a `match_end` | 14% fewer; 18% cheaper | half; half |
| `lobby.toml` at 0.5 and half length, and `lobby-drain.toml`, on `d4967ef2` with counters, on a quiet machine | Both missed. The first had no result in 420 s, and the second had 16 million left after 100 s. The machine's one disk was at its limit in both | pass |
| A drain | 358 bytes to disk an update; first verdicts after 8 to 12 s, since they wait for a rebase of the whole queue | 250; 2 s |
| The ordering thread | 0.31 µs an update alone, and 0.5 to 0.75 on a shared node | 0.4 |
| The link | A quiet actor's verdict beside a backlog at 8 Mbit/s takes 0.35 s, and took 10. It adds about 900 lines more than it deletes, and shipping is not on it | fewer lines |
| A pooled update, on the copy's loop | 2.6 to 2.9 µs at 150,000 a second from 3 million players, with emulated gateways; 11 µs at 20,000 a second from real sockets | 4 |
| An idle present player; an idle watcher, with the shipped clients | 8.4; 6.5 µs a second | 8; 0.7 |
| A call over a socket; a push | 4.4 times the floor; 21 µs | 2.3; 20 |
| [Half a million sockets](full-gateways.md#half-a-million-sockets), on 42 servers | 503,572 held, at 1,100 µs a call. Unsafe and void | |
| A region that grows from 3 nodes to 24 and shrinks, twice, at 70 calls a second | No call failed as it grew. As it shrank, one run had a refusal and the other a call of 4.9 s, neither explained | none |
| A killed node's 9,000 players | back in 19 s. Those who stayed were 38 and 56% on time, in void runs | 30 s; on time |
| A bystander during a daily reset | 6.2 ms, against 3.5 | under twice |
| A post with its rank, at a million players | 63 to 77% of the rate at a thousand | half |
| Eight scripts of known faults of tasks and answers, and 2,000 fresh seeds of `backups`, after `37f8e4b5` | The scripts showed no loss or wrong answer. One seed failed: B9401 | all pass |
| `./tern test` | On `37f8e4b5`, with little beside it: 6,385 passed and one failed, in 1,384 s. In that case of `HeapIT` a node ran out of memory. The likely race is narrowed, and not gone ([E221](bugs/E221-a-tasks-work-ended-node-after-node.md)) | 900 s |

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
| Pooled updates | Six promotions held. No deploy, restore or erasure |
| Lazy reminders | They held beside trades and a leave. No deploy, promotion or restore |
| Growing groups; minted keys and `@Added`; shipping only what lasts; R9101's vectors | **Only read** |
| Giving up holders that lack disk; the game parts; `store.rejoins` | **Not tried** |

## Missed, of the house

- The tests take too long, and have not run on two cores. The manual has 78,500 words, against 45,000, and nothing checks its links. Its tables of waits were not checked against the code. The audit's [move](audit-move.md) is incomplete, and the scripts in `tests/lint/old-files.txt` are still excused from the lint.
- `OwnedActor`, `ActorEffects`, `OwnershipRecord`, `CallMessage`, `BatchOrderer`, `TaskRun` and `TaskLog` are not split.
- `SimStore` and `LocalReplicas` have passed 550 lines too. The duplicates were not gone through: 26 pairs share identical lines, as in `CallMessage`, `StoreSettings` and `StoreConfig`. Nobody has read the whole change for what it made dead.
- Bans that widen are replaced only in part: E11, E12, E13 and E32 stay open in part.
- The memory budget is no proof. Followers' logs, peers' queues, promoted hosts and a link's large message lie outside it.

## Not run

- The whole of `./tern promises`, `./tern audit` and `./tern mutate`. Only the scenarios `large`, `destroyed` and `spared` ran. So nobody has checked clients' records against all the promises since these changes.
- Thousands of fresh seeds on the last code. Over successive builds there were about 4,400 with the link, of which a third had thin links, 900 of standbys, and 1,780 of growth.
- `players-steps.toml` on 3 and 24 machines, which is rehearsed on one. The peak on 1,000 machines. A node of 100,000 sockets.
- `lobby.toml` on the last code, on tmpfs, or at full size. The soak of `sockets-lobby.toml`.
- The restore of a million actors. `./tern release` with the module of parts.
- Stored presence, stored results and standbys of `c06151e8` are in no test's old data. The first and the last were opened by hand.
- On real nodes: a leave, a promotion or a deploy during a backup; a witness that gives batches back; `host.silence_ms`.
- The sample does not use the game parts. Names, friends, the matchmaker and mail are not timed, and no part has met a deploy or a restore. Nobody has rebuilt the studio's game from the archive.
- Of a developer's day, only the skipping of time is built.
- Many new tests were not seen to fail without their fixes: most unit tests of placement, the link's window, logins, pools, heartbeats and the new interfaces for tasks, and most of those of tasks' earlier attacks.

## Unexplained, or rough

- `HeapIT` and `SocketTest` each failed once in a whole run. A race in judging blocking work, and a crowded machine, are the likely causes. Neither is proved.
- Several changes have no gain measured by themselves, among them two of the beats', the last two of failovers, and the window's floor for slow stores.
- On a crowded machine, sound nodes are sometimes named slow for some seconds. That counts against "All is well", which some tests assert.
- In one flood at 256 MiB, 6 of 187 accepted updates of shared actors were not read back within 25 s. One starved run of sockets left 5 tentative answers without a verdict.
- A hot copy's tentative answer waits for its commit unless that takes 100 ms, so it is late wherever commits are.
- A group for each node is not the default. It halves a commit's time on separate machines, and nearly triples the logs' CPU.
- The market's seeds seldom catch the planted `REPLY_BEFORE_COMMIT`: none of 1,000 did on `c48d401b`.
- In one run of `OldDataIT`, a node fell silent as it founded a group, and growth waited for it.
- A new node that has kept no keys answers 401 while its login service is away.
