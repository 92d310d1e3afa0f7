# Replaced tests, and what is left of the losses

A fault test may be replaced only by one as strict, and a bug that loses data is closed only once no fix is left to try.
This page checks both for the changes from `178e68d5d` to `7148ece65`. The judgements are model-labelled, by a model that wrote none of those changes. They come from reading the diffs. No test or seed was run for them.
Earlier changes were read in the same way. This page has them at `d85df2907`, `814d4ef0d` and `178e68d5d`, with the seeds that had failed and the trials on real processes.

## Checks that are looser than they were

Each was changed after it had failed.

| check | what it no longer catches | what would restore it |
| --- | --- | --- |
| `CutOffRegionServes` | While a region's store is in trouble, and for 4 s after, a refusal is excused if the store has had a cold start since the copy last served. Before, that took a new epoch within those 4 s. So a shard that is slow to open between two outages now passes. [T9401](bugs/T9401-failures-that-were-not-mended.md) has the seed. | Only a change of the product, so that copies serve on through a cold start. The old check demanded more than was built: `c06151e8` says too that a cold start ends every epoch. But the promises did not list that refusal, and now do. |
| `SimulationTest`'s coverage | It no longer asks that a seed have work done again. By reading, only [a bug](bugs/E9501-a-run-that-diverged-did-logged-work-again.md) had led there. | Seeds with logs of older formats. |

`SocketTest` runs beside other clusters again. The script of `StoreRegressionTest` that forked is back unchanged, and passes since the fix of [T9601](bugs/T9601-a-test-kept-an-owner-of-a-lost-epoch.md).

The four that this page called looser at `178e68d5d` are strict again, and so is a later one.

| check | now |
| --- | --- |
| The audits of sleeping tasks, `TaskWorkload` and `CoinTransfers` | They step the clocks only until none is behind a time that some node has shown. The first also waits beforehand for the jobs that a plain letter starts. The market's audit still leaps 30 days, as it always did, but shares no seed with the tasks'. |
| `TasksFinish` | It repeats the keys that were made for tasks before that step, and excuses none as too old. |
| The load of the bench's sockets | Dials are not paced, and players watch the same `read` as before. |
| R73's "a state that never was" | It demanded that a restored list be a prefix of the old one. Tasks and tentative updates now go on after a restore, so a tail of those is allowed, each once, and in the order of its region and its socket. |
| `ReceiptWorkload` | A socket reads at its verdict and again within 5 s, and is held to the version that it was told. |

## The other replacements

"Contract" means rightly changed, with a behaviour that was meant to change. These were changed after they had failed:

| tests | judgement | why |
| --- | --- | --- |
| Two cases of `TransportTest` | as strict | One [raced with its own reader](bugs/T9501-a-transport-test-raced-with-its-own-reader.md), and now waits for a future. The other sets its timer before it sends. The assertions are the same. |
| The end of a session in the bench | as strict | A lane ends it once it has made its calls, and not by the clock. One that was behind had seated the player again. No rule or bound has changed. |
| R14, in `lost` and `replaced` | as strict | It demands that a repeat settles a doubt, and the recorder had made none. It now makes one. The judge is the same. |

And these for a change of behaviour, or of an interface:

| tests | judgement | why |
| --- | --- | --- |
| `HolderRoomTest` | contract | "Full holders stop no call" is now asserted only of a build with no marked method, within the same bounds. A marked build [waits again](#the-promises). New cases demand the same holders, a purchase within 10 s of room, and that `tern standby off` ends the wait. |
| `QuarantineTest`, the ban on any player | contract | There is no such ban now. The bound on stops is the same. |
| `QuarantineTest`, the marked cases | stricter | Those of E11 and E13 lost their marks. KN25's passes after one stop, and a new case of five stops in a row bears its mark. |
| R1.b, and the lines of service | as strict | They pass over `launch` and calls that sleep. Both kinds are new, and R118 follows them to their ends. |
| R107 | as strict | Pooled keys, which are new to the check, are judged as R121. |
| `LayeringTest` | contract | The sample may use the game parts, which are public. |
| `FullHeapTest`, `OldDataIT`, `WipedFounderTest`, `StoreStandby`, `SimGroupLog` | as strict | Code was moved, or follows a new interface. |
| `StandbyTest`, `ServerTasksTest`, `TaskAttacksTest`, `GamePartsTest`, `StuckTasksIT` | stricter | Each has more cases, or more exact ones. |
| `SurvivingTaskTest`, of a survivor's sleeper | stricter | It had asserted the coin that KN5 makes. A marked case now demands that there be none. |
| The workloads and the planted bugs | as strict | No workload was changed. Three planted bugs are new, one was refreshed, and none was deleted. |

## The promises

The five are unchanged. One of the rest is strong again: a build with a `@Survives` method can be promoted throughout, since giving up its holders [could lose marked updates](bugs/R9501-giving-up-full-holders-dropped-marked-updates.md).
These are weaker. The first two are new.

| promise | what it gave up |
| --- | --- |
| Holders that lack disk stop nothing | In a marked build they again [stop all that leaves the region](bugs/T9001-verdicts-stop-while-standby-and-spare-lack-disk.md), until there is room or a successor. That is the price of the above. |
| Without their store, copies in memory serve on | Not once that store has had a cold start. Only the words have changed. |
| A verdict can be learned for a week | For 20 minutes, if the key was pooled. The gateway decides that, and not the player. |
| Only a silent or throttled watcher looks dead | So does one whose node is starved. That was added after the bench had seen such leaves. |
| A backlog is throttled from 2.5 s after a heal | It may first be as old as the cut made it. Fewer updates are refused, and verdicts may be later. |

One is weaker with no change of its words. A witness that was out of reach at a cold start [no longer stops the region later](witnessed-commits.md) for batches that it only holds. The loss was already a stated limit, but it used to be noticed.

## Since `73e3d2378`

Each was read by someone who had not changed it, unless it says otherwise.

| check | now | why |
| --- | --- | --- |
| The simulator's refusals | stricter, on fewer faults | No refusal is excused. The network repeats no forwarded call, and a client's only after an answer that is no refusal ([A10609](bugs/A10609-a-refused-call-was-applied.md)). |
| The judge of `--kind copies` | stricter | It seeks a write in the group that confirmed it. If the route changes just as the answer comes, that write may be skipped. |
| `MixedSimulation`, `Drill` | as strict | Half of the mixed seeds keep the lost region's disks, and may then lose no trade. |
| `SocketLimitTest` | as strict | It first lost sight of the node's own check. `TernNodeTest` now has that. |
| `SleepingTaskTest`, of an erasure | stricter | It had demanded the loss. |
| `StarvedPresenceTest` | new | It first allowed 25 s for leaves after a starvation, and allows 38 s since two seeds were traced as late. Nobody else has read that. |

## Is a fix left to try?

| bug | none left? | why, or the fix |
| --- | --- | --- |
| [R9502](bugs/R9502-a-standby-alone-can-lack-a-shard-that-moved.md) | yes | It is fixed. |
| [KN5](bugs/KN5-a-restore-finishes-no-task-that-had-begun.md), for one region | yes | The sleeper is fixed. What had ended cannot be saved, and is named. |
| [E8003](bugs/E8003-a-rejection-hid-a-bug.md) | yes | It is fixed. |
| [C9401](bugs/C9401-players-left-late-among-half-a-million.md) | yes | The wrong `left` is fixed. What is left is a late one. |
| [B9401](bugs/B9401-a-restore-left-two-sleeping-tasks-half-done.md) | yes | A look at the clock now ends however the clocks swing. Each half of the fix has a case and a planted bug, and the audit that found it is no looser. |
| [R9101](bugs/R9101-a-restart-on-old-disks-tears-the-standbys-cut.md) | yes | No cold start is forgotten within a term, and a full history forks the vector. Two starts at one position are told apart by 20 random bits, so one such pair in a million is not. |
| [R9501](bugs/R9501-giving-up-full-holders-dropped-marked-updates.md) | yes | A marked build keeps holders that were ready. What its page leaves to build would end a wait, and no loss. |
| E8004, C9001, A9005, G60, G61, G110, G161, G162, D113, KN10, a stored result whose type has changed, U4, D204, WD10, E8006, O909b, C3003, K7, KN4, WD11, D7, D110, D200, M8, K18, WD12, E120, E160, E902, E1109, X10, U2009, E151, W60, X200, O40, S8, U7, K10, KN6 | yes | As at `178e68d5d`, which has the reasons. They were not read again. |

The two seeds that were open then are closed. `calls` 73154 was a fault of the product, [M9401](bugs/M9401-a-pooled-update-gets-a-second-deadline.md). `calls` 793133550825 passes by the first of the looser checks.
