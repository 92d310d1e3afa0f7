# Replaced tests, and what is left of the losses

A fault test may be replaced only by one as strict, and a bug that loses data is closed only once no fix is left to try.
This page checks both for the changes from `814d4ef0d` to `37f8e4b54`. The judgements are model-labelled, by a model that wrote none of those changes. They come from reading the diffs, and from replaying 14 seeds on `b59900c72`.

## Checks that are looser than they were

None is left.

The four checks that this page called looser at `814d4ef0d` are all strict again: `RoomAudit`, `DirectoryCheckClient`, the seeds of `rollbacks`, and the job `LOOK_UP_OBJECT`.
So is the load of the bench's sockets: its dials are no longer paced, and its players watch `read` again.
So is `ReceiptWorkload`, which threw a socket away after its one update. The socket now reads, at its verdict and again within 5 s, and is held to the version that it was told.
So are the audits of sleeping tasks, `TaskWorkload` and `CoinTransfers`, which put the clocks 30 days ahead before they waited. They now leap only to the latest time that some node's clock has shown, and first wait for the jobs that a plain letter starts.
`TasksFinish` repeats the keys that were made for tasks before that leap, and no longer excuses one as too old. 800 fresh seeds of `calls` and 300 of `backups` passed so. The author of that change wrote these two lines.

## The other replacements

"Contract" means rightly changed, with a behaviour that was meant to change. These were changed after they had failed:

| tests | judgement | why |
| --- | --- | --- |
| `BulkImportTest#aBacklogIsOrderedOnlyAsFastAsItIsSaved` | as strict | It stopped waiting at a count that omits dormant copies. It now watches memory for longer, within the same 60 s. |
| `ReadGateTest#theBeatIsHalvedWhileEvenChecksTakeMilliseconds` | as strict | Its timing was changed: commits take 11.5 ms, not 9.5. Calls come every 10, so the seed had decided whether they overlap. The bounds are the same. |
| `RestoredTradesTest#recordsThatWentAheadToALeaverReachItsHeir` | as strict | It counts trades alone, and demands exactly one row of the new kind. |
| `RebaseTest`, `StoreProbeTest` | as strict | The first holds the rebase's scan and not the sender's, and still asserts that one was held. The second's stub answers new methods. |
| `StoreOperator` | as strict | 16 of 500 directory seeds stalled since its regions had no token. Real ones have, in `c06151e8` too. |
| The judges of `LOOK_UP_OBJECT`, and of a gamble that a letter starts | contract | An update of the task's own actor is answered before it is saved, and a gamble has no certain step. |
| `PlantedBugTest`, the market's case of `REPLY_BEFORE_COMMIT` | as strict, and frail | Only its hint moved. But on `c48d401ba` none of its seeds caught that bug, so the market hardly tests it. It needs an ambush. |

And these for a change of behaviour, or of an interface:

| tests | judgement | why |
| --- | --- | --- |
| `WitnessedCommitTest`, `OnlyRegionGoesBackTest` | contract | The old assertions stand on an update of 400 kB. A small one is now given back, and new cases assert the whole log. |
| `QuarantineTest#manyPlayersCloseAMethodOfOneActorOnly` | contract | Others' stops no longer close a method. Its successor bounds them at ten a second. |
| `HolderRoomTest` | contract | Two new cases demanded a purchase beside full holders. They went with [the promise](#the-promises). |
| `TablesTest#keysThatComeAndGoNeverFillTheOverlay` | contract, at a price | Such keys now cause folds, and no test bounds how many. Its successor asserts that they leave nothing in the files. |
| `PushWindowTest` | contract | It went with its class. `LinkWindowTest` and `ThinLinkTest` have the window. |
| `SlowMachineTest`, `SocketPulseTest`, `StallMonitorTest`, `TokenVerifierTest`, `OldDirectoryTest`, `ForeignDiskIT`, `LayeringTest` | contract | Each has the new threshold, beat, measure, claim, setting or hook, and is as exact. |
| Tests that call the kit's `advance` for over a minute | contract | Idle time is now skipped, on the hosts' word that nothing is due. |
| Thin links in the seeds | as strict | They count as a partition, but only in storms with mishaps, which every check of timing already excused. So no seed times anything on a thin link. |
| `BackupSimulation`, in seeds of `growth` | new, and gentle | Groups double at most every 5 s, since a backup begins again each time and does so only a few times. |
| `BalanceTest`, `RestoredOutcomesTest`, `ShipperWindowTest`, `GuestRoomTest`, `GuestSimulation`, `MachineCutsTest`, `LongBeatTest`, the fuzz targets | as strict | Each reaches its state another way, and keeps its assertions. |
| `ThinLinkTest`, `CopyMemoryTest`, `PresenceTest`, `StandbyTest`, `RetiredFoundersTest`, `ChangedResultTest`, `StoreErasure` | stricter | The cases of M903, KN22, C9001 and R9102 lost their marks. The last had used the key of the erasure's mark for its secret. |
| The planted bugs | as strict | None was deleted, 53 were refreshed and 30 are new. All apply, and the refreshed ones plant what they did. Few were run. |

The changes from `c06151e8` to `814d4ef0d` were read in the same way, in two parts. This page has them at `d85df2907` and at `814d4ef0d`.

## The promises

The five are unchanged. `docs/promises.md` passed its limits to `docs/limits.md`, and its reasons to [the journal](why-limits-stay.md). Of the rest, one is stronger: a view over 8 MiB still takes small updates. Four are weaker.

| promise | what it gave up |
| --- | --- |
| A build with a `@Survives` method can be promoted throughout | Not while its holders lack disk. A region that is destroyed then is restored from its standby's copy, and loses its unmarked updates since. It bought the end of [T9001](bugs/T9001-verdicts-stop-while-standby-and-spare-lack-disk.md). **Taken back since,** for it [could lose marked updates too](bugs/R9501-giving-up-full-holders-dropped-marked-updates.md). |
| A verdict can be learned for a week | For 20 minutes, if the key was pooled. The gateway decides that, and not the player. |
| Only a silent or throttled watcher looks dead | So does one whose node is starved. That was added after the bench had seen such leaves. |
| A backlog is throttled from 2.5 s after a heal | It may first be as old as the cut made it. Fewer updates are refused, and verdicts may be later. |

One is weaker with no change of its words. A witness that was out of reach at a cold start [no longer stops the region later](witnessed-commits.md) for batches that it only holds. The loss was already a stated limit, but it used to be noticed.

## Is a fix left to try?

| bug | none left? | why, or the fix |
| --- | --- | --- |
| R9101 | yes, by its author | No cold start is forgotten within a term, and a full history ends the term. Nobody else has checked that yet. |
| E8003 | done since | The weaver now adopts a future where a stage is chained to it. [Its page](bugs/E8003-a-rejection-hid-a-bug.md) has what is left. |
| E8004 | yes | The type of each result is recorded. Behind `Object` there is none, and to refuse on that would strand sound tasks at every deploy. |
| C9001 | yes | The host counts from the last sign of life, and `RoomAudit` has no excuse. The second part of C9002's fix has no test. |
| A9005 | yes | One replica judges an absence by its check, its topology and the name together. |
| G60, G61, G110 | yes | A region rejoins at its addresses only once `store.rejoins` is raised. What is left takes the configuration going back too. |
| G161 | yes | A node that ran a second directory answers no check. What is left takes the same. |
| G162 | yes | A directory is forgetful once a region is lost that has not answered it. |
| KN5, for one region | yes | The loss cannot be avoided, and a row that is saved with the update now names it. `SurvivingTaskTest` also checks that for tasks that sleep, or that a letter started. |
| D113 | yes | Shared values are recorded, and large ones by their digests. What a release of format 6 or 7 took over was never stored. |
| KN10 | yes | Every retired node is told. Those that retired before disk format 8 were never recorded. |
| A stored result whose type has changed | yes | Such a build [is refused](counting-drops.md#results-that-old-clients-read). `c06151e8` recorded no result, so the first build after it rests on the operator's care. |
| U4, D204, WD10, E8006, O909b, C3003, K7, KN4, WD11, D7, D110, D200, M8, K18, WD12, E120, E160, E902, E1109, X10, U2009, E151, W60, X200, O40, S8, U7, K10, KN6 | yes | As at `814d4ef0d`. Only the verdicts at the heads of most of these pages were read again. |

## Fresh seeds that failed, and what attacks found

A seed takes another path once the code has moved, so a later pass proves little by itself.

| seeds, or find | what became of it |
| --- | --- |
| `calls` 73154 | **Open:** [M9401](bugs/M9401-a-pooled-update-gets-a-second-deadline.md). |
| `calls` 793133550825 | The check was wrong: [T9401](bugs/T9401-failures-that-were-not-mended.md), which also has four failures on real processes. |
| `calls` 702341667970, 702341668009 | Fixed in `10a63d3f8`: E9401. |
| `calls` 452896300691, 471249365352, 896835357631; `receipts` 24019477887 | Fixed in `ee62c5375`. Questions to a silent witness had buried a link. |
| `calls` 471249365144 | Fixed in the link's window, under which a state of 40 kB had taken four round trips. |
| `standbys` 101544302808; `growth` 5035 | Fixed with the rest of T9001. A region with no standby had shunned every holder that was once short of disk. |
| `growth` 1094210212750 | Fixed in `7bc18a829`. A purge had waited for a file that was gone. |
| Seven of the first 500 of `growth` | Fixed in `ea42c3f79`. An erasure had never ended in an idle group. |
| `calls` 1057346329545; `backups` 30172847393; `growth` 2071 | The audit was changed, in `13dc16af1` and `9343b1794`: the first of the looser checks. |
| `calls` 146, 346, 354, 393, 73025, 452896300753, 702341667673, 793133550793, 896835357770 | The audit was changed, in `012e59db6`: the second. |
| `calls` 559579450873, 559579450922; `directory` 538794682555; `growth` 4156 | Faults of the simulator, which were corrected as above. |
| A backup that was torn beside a late batch, and said that it was whole | Fixed in `a491623e9`. A review found it, and no seed had. |
| A standby that stopped in the middle of a pruned span | Fixed in `efbac1e77`. It was found by reading. |

## Trials on real processes

Fifteen scripts that had shown faults of `c06151e8` ran unchanged on `0e2d283c8`, once each, on four cores of a busy machine. None showed a loss or a wrong answer.
They covered tasks in an outage, drops, old clients, first reads, presence, two lost disks, backups, erasure, old versions, retired founders and PostgreSQL's wraparound stop.
Only the daily reset of 300,000 players failed, for a bystander's latency. It [passes now](due-reminders.md), and is the only one that has run since.

| also not repeated since these changes | last shown |
| --- | --- |
| 2,000 fresh seeds of `backups` | 1,999 on `61cc2b6a`, and the one was B9101. Backups have since come to meet late batches and growing groups. |
| Those seeds without the cut's number; a backup of a million actors under load | [When the cut was built](consistent-cut.md#measured). |

A standby of `c06151e8` was upgraded and promoted by hand, whole, and is in no test's old data. `OldDataIT` has that release's disks, backups and unfinished tasks, and passed on `c48d401ba`, as did `TaskShapesTest`.
