# Status

What has been mended, measured and not run since `73e3d2378`. [The known issues](../README.md#known-issues) list what is open,
and [that release's status](status-73e3d2378.md) has its own figures and gaps, which still stand.

## Next

1. **What [the runs at scale](limits-at-scale.md) showed.** Three of the four are still unsafe or down.
   - 500 small machines did not come back from a power cut ([K9601](bugs/K9601-a-storm-of-dials-kept-a-region-out-of-service.md)). Each node has 2,700 connections, and waiting copies are visited in every round.
   - The lobby leaves 37 million updates with no verdict ([KN21](bugs/KN21-with-750000-updates-a-second-22-million-queued.md)). Ordering is too slow, and the home's copy starves it in a surge.
   - 21 leaves of 64,523 were late among half a million sockets ([C9401](bugs/C9401-players-left-late-among-half-a-million.md)).
   - The lobby from sockets is safe, but serves 59% of its capacity.
   - In [the peak](where-time-goes.md#the-sixth-run), one kill failed 4,090 calls, where 5 had failed ([T2002](bugs/T2002-calls-fail-in-the-peaks-faults.md)). Run it with send buffers of 32 MB, to tell those from the pruned runs.
2. **Tests from outside** of the newest changes, which nobody but their authors has tried: pruned runs, the gathered positions of standbys, placing by bytes, witnesses past a shut gate, the marks that rank copies in a restore, `--without-spare`, a region that has left, steady values in tasks, versions that are told abroad, handovers on the link, the directory's filter, the far beat, and dials that take turns.
3. What is left of the losses and wrong answers: the first lines of [the open bugs](bugs/README.md#lost-data-and-wrong-answers).
4. Crashes, hangs and security, which have had no attempt in this release. Then [Not run](#not-run) and [Leads](#leads).

Wire 9, disk 9 and backup 8 are unreleased, and may still change. No data of theirs is stored in `tests/old-data` yet.

## Mended

| what | page |
| --- | --- |
| Overdue reminders and expiry run before anything else reads an actor | [turn-gate.md](turn-gate.md) |
| A task that has begun is finished or listed, and a run ends by one rule | [begun-tasks.md](begun-tasks.md), [ends-of-runs.md](ends-of-runs.md) |
| A task's log knows its first call and its work | [work-marks.md](work-marks.md) |
| A restore or a promotion accounts for every copy that is left | [last-copies.md](last-copies.md) |
| A restore keeps what an erased actor had applied | [erasure.md](erasure.md) |
| An epoch bears its owner's token | [epoch-tokens.md](epoch-tokens.md) |
| A view runs a chosen key only if its prefix surely lacks it | [keys-of-other-regions.md](keys-of-other-regions.md) |
| Handshakes and dials are paced, and a starved node drops no player | [handshakes.md](handshakes.md), [listening.md](listening.md) |
| A hot actor's calls are admitted at the rate that it finishes them | [overload.md](overload.md) |
| A standby that was away is sent one pruned run, and a gated sequencer is heard | [pruned-runs.md](pruned-runs.md) |
| A beat of 6 ms between machines; fewer questions about standbys; quicker loading | [far-beat.md](far-beat.md), [standby-positions.md](standby-positions.md), [loading.md](loading.md) |

[The list of bugs](bugs/README.md) has each one, in its last table.

## Measured

[The timings](timings.md) have every run beside or in turn with `73e3d2378`, and [the sixth run](where-time-goes.md#the-sixth-run) and [the runs at scale](limits-at-scale.md) those on separate machines.
The rest was on one machine, which was up to five times overloaded, unless said.

| what | result | goal |
| --- | --- | --- |
| A dead gateway's players ([X10401](bugs/X10401-a-dead-gateways-players-shut-the-region-out.md)) | All back in 60 and 55 s, in the last two runs. Two of three runs on earlier builds missed | 70 s, in three of three |
| An overloaded lobby ([X10402](bugs/X10402-an-overloaded-lobby-serves-nothing.md)) | Two runs passed, and a third could not tell. It serves 61 to 79% of its capacity | 80%, in three of three |
| A restarted region under dials ([X10403](bugs/X10403-dials-keep-a-restarted-region-out-of-service.md)) | In service after 40 and 56 s, in two runs of two | three of three |
| Records of random calls and faults, on `73e3d2378` | 398,000 answers were checked, and no loss of the core was found | none |
| Fresh seeds of `TurnGateTest`, `TaskRacesTest`, `WorkMarksTest` and `--kind copies` | 2,000 each passed, each before later changes to the same code | thousands, on the last code |
| Fresh seeds of `BegunTasksTest` | 1,350 passed | the same |
| Fresh seeds of all kinds, and of `--kind recovery` | 400 and 150 passed, before the fixes of views, epochs and erasures. Those had 60 to 400 each, and N9 and N10 only 16 | the same |
| The benchmark of four nodes, beside `73e3d2378` | 0.73 of its CPU a call, and 0.76 with standbys | 0.6 |
| `failover.toml`, one round beside it | As many seconds lost, but the longest wait was longer in all four faults. That is not traced | no worse |
| The first verdict after a cut ([X10404](bugs/X10404-verdicts-stand-still-after-a-cut-has-healed.md)) | 10 s in five regions, once, where the least is 6. 26 s in `./tern bugs X10404`, where it was 102 and the least is 17 | 10 s |
| Fresh seeds after the changes for speed and standbys | About 3,000 in all, each on its author's code and none on the last. Two failed: see [Unexplained](#unexplained) | thousands, on the last code |
| `./tern test`, on `9ebe44400` | 7,068 passed and 3 failed, in 1,769 s. Two were `SocketTest`'s, and one was a marked case of M3 that now passes. That mark is off, and the whole has not run since | none fails; 1,500 s |

## Promises and checks that changed

- The fault model's seventh item no longer excuses a throttled or starved socket. It now says that a node which is wholly silent for 7 s is taken for dead, with its players. More frequent pings could lengthen that.
- Its exception for a view that goes back names the neighbours' memory, where it named 45,000 actors. It stays until [N9](bugs/N9-a-confirmed-view-goes-back.md) is fixed.
- Three rare branches were reached by 1 or 2 seeds of 500 before, and hardly at all after the fixes. `SimulationTest` now demands each of seeds that aim at it, in place of the ordinary ones. A review found that somewhat weaker, since each such seed has one kind of fault.
- `StarvedPresenceTest` first allowed 25 s for a leave, and now 38 s. It bounds no lateness closely.
- A handover to a resident is a new alarm, which fails a seed.
- `LeaderBesideHostsTest` no longer judges a hand-over that begins within 10 ms of its successor's death, since that one had already agreed. One timing of ten had shifted there. Most timings must still be judged. A review found it nearly as strict: it does not check that the successor had answered.
- A review found `DeclinedIsNeverApplied` stricter, and `TentativeViews` too but for one corner. If every call of an update was refused and its viewer also heard it tentative, the views are judged from its first call. Whether a seed can reach that is not known.
- The throttle may now refuse in a surge after a cut, and while a standby catches up. The promises say so. That is what makes a backlog shrink, and it is a new condition there.
- A keyed update may wait 750 ms after a move, where the limits said 250. That is the price of [N10](bugs/N10-a-resent-update-takes-a-later-place.md).
- The exceptions for N9 and N10 are narrower, and not gone.
- `SeparateSavesJudge` is new, and asks only the machine that had no trouble whether its disk knows its commits. It had failed 2 of 300 seeds on replicas that were just refilled. It could ask all but those.
- `AbsentMemberTest` wakes idle clients in the second half of its wait, since both of a shard's could sleep through it. `LostStandbyIT` now expects a refusal before `--without-spare`. `CatchUpTest` no longer demands that half a log be pruned. Each was read by someone else.
- The bench's players give up at a final refusal, as released clients do. So its figures of overload are not comparable with earlier ones.
- The simulator no longer repeats a call whose twin is unanswered, and its judge no longer excuses a refused update that was applied.

## Not run

- `./tern promises` and `./tern audit`. The peak and the lobby at full size without spare loops, which both runs had. A load that breaks a region. The new code's duplicates have not been gone through, and six changed files have over 600 lines.
- The half-length peak in turn with `73e3d2378`, and `players.toml` on the last code. The last timings ran side by side, and not in turn. `tests/runner/seconds.txt` is stale, and the manual is about 100 words over its limit.
- What is left of K9601, M3, L9's failovers and N15 has no marked case. KN26, KN27 and T9001 had no attempt that helped.
- A cold start with millions of actors under load, a wiped standby under load, and an hour of pooled keys.
- On real processes: a promotion in the middle of a pruned run, a throttle behind a shut gate, `tern lose --stopped`, N9 and N10.
- The planted bugs of N61, G63 and of steady values. X12002 and KN32 have none.
- Tests that were not seen to fail without their fixes: those of N2, F3, O11601, O11602, O11207, O11209, E11505 and E11507, the clients' budgets, and `RebaseRunner`'s new halt.
- The planted bugs of A10604, A10605, A10606, V11001, K10710, K10703, N5, N6 and E8003. A10609 has none under its name.
- On real processes: the fixes of K10710, O11204, V11001, A10604 to A10606, T9601 and N2 to N4. S10001 and A10609 are races, and passed once each.
- A test from outside of the fixes of erasures, of late witnesses, of E11501 to E11508, of O11601 to O11604, and of X11701 and later.
- PostgreSQL's upgrade on tables that the last release made. It was tried on tables that were cut back to that shape.
- Overload of many single-instance actors. Its one run was void, and looked poor.
- The figures of [overload](overload.md#measured), after X11701 and X11703 changed its rules.

## Unexplained

- One fresh seed of 26 of `--kind recovery` failed on `2470bb3c5`. Its number and message were lost, and 193 later ones passed.
- In a record of 145,000 answers on an overloaded machine, three leaves were late and several hundred calls failed. Nothing confirmed was lost. One restore was 109 gold short, beside dead letters that were not counted.
- `--kind calls` with seed 7300203 or 734002 broke `DeclinedIsNeverApplied`, on the code of their day. The simulated network repeats a call and drops its first answer, and the twin is refused as too late. TCP does not do that. `DuplicatedCalls` should wait until that answer has arrived.
- Three of 40 fresh seeds of `HotActorAfterCutTest` miss its bound by under a second. `HotActorOverloadTest` sheds a few calls after its surge on another seed.
- Why failovers missed more windows with [spare loops](spare-loops.md), and why their longest waits are longer without them too.
- **`SocketTest` failed in the last two whole runs,** the second on a machine that ran nothing else. A burst of 300 updates ran out of time, where it takes 0.3 s cold and 0.05 s warm. It passed alone, beside five of the same neighbours, and after `TernNodeTest` on four cores. What stalled its node is not traced, and the test is unchanged.
- N23, N28 and KN30 were not traced.

## Leads

Most are from reading, and none has a test that fails.

- A restore does not see a swap of prefixes between issuers of one name.
- A build with no `@Survives` method gives its standby up just after a cut of over 30 s has healed.
- Founding takes 50 s on separate machines, whatever their number.
- `ParityFile` warns of a missing file for many snapshots under load.
- A copy whose line is already late refuses light callers too. On one commit `HotActorOverloadTest` lost the first 6 of 100 so; twelve seeds on a later one lost none. That belongs to KN13.
- The final refusals of an overload have not met the check of the promises. Another checker took them for doubts.
- A call's deadline is not forwarded abroad, and a gateway does not take back a call whose socket has closed.
- A socket client with random or reused ids has new calls taken for retries in an overload.
- A throttled socket counts as alive until its buffer has drained.
