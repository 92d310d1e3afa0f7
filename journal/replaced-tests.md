# Replaced tests, and what is left of the losses

A fault test may be replaced only by one as strict, and a bug that loses data is closed only once no fix is left to try.
This page checks both for the changes from `d85df2907` to `75f54dff1`. The judgements are model-labelled, by a model that wrote none of those changes. They come from reading, but for [the trials](#trials-on-real-processes).

## Checks that are looser than they were

| check | what it no longer catches | what would restore it |
| --- | --- | --- |

## The other replacements

"Contract" means rightly changed, with a behaviour that was meant to change.

| tests | judgement | why |
| --- | --- | --- |
| The hidden outages of `UnheardUpdateTest` and `UnattendedUpdateTest` | as strict | An outcome in a header is forgotten only at a save. They now save, so as to reach the same state, and assert the same. |
| `UnheardUpdateTest#everyOutcomeThatATaskHasHeardIsForgottenInTheEnd` | contract, at a price | It counts headers too. An idle actor now keeps up to eight outcomes until its next save, and one whose release a crash took stays for a week, not an hour. |
| `OldTaskTest#oneThatWasLoggedWithoutItsLargeAnswersGoesNoFurther` | as strict | It waits 3 s in the cut. Without that, the first run's own update can arrive, which is no step of the retry. Its assertions are the same. |
| `BlockingReplayTest` | contract, and stricter | Work whose result is too large is not done again. The case would see a second run by its answer and by its count. |
| `CountedDropTest#aValueThatIsConfirmedDuringTheRolloutIsKept` | contract | No build without the field could pay it. It allows a refusal, never a 0, and demands every prize after a migration. |
| `TaskAcrossBuildsTest`, `SchemaHistoryTest`, `BlockingCheckTest` | contract | `discarded` and `WeakHashMap` keep the old cases on their paths. The new rules have cases of their own. |
| `OldDataIT` | contract | Formats 1 to 4 need `--types-unchanged`, and must then be as whole as before. The refusal is asserted for a backup of format 4, and for disks only in `UpgradeCheckTest`. |
| `OldDirectoryTest` | as strict | It only gained cases. One of them, which refused a region at its former addresses, then went with [that design](remedies.md#a-region-that-was-left-alone). |
| `RollbackSimulation`'s judge, `OnlyRegionGoesBackTest`, `UpgradeCheckTest`, `SafeguardsTest`, `ManySocketsTest`, `ClusterRoomTest` | stricter | No update is excused while a host runs on. K7's and D110's cases lost their marks, and the case that asserted K7's loss is gone. |
| `WatchTest`, `SocketLimitTest`, `DirectoryPlannerTest`, `DirectoryIT`, `OldStoreIT`, `ExportIT`, `StandbyIT` | contract | Each has the new window, default, count, message or option, and is as exact. |
| `StoredResultsTest`, `LostChildTaskTest`, `CutRestoreTest`, `GuestSimulation` | as strict | Each reaches its state another way, and keeps its assertions. The last no longer reads a retired member's files. |
| `NewWitnessTest#aLargeRegionThatIsCutOffBearsTheLossOfOneWitnessAfterAnother` | as strict | Its client joins before the losses. Shards now begin elsewhere, so the case had killed all three seeds of a new one. |
| `StandbyTest#aStandbyThatIsAwayStopsNoCallAndSoonNoLetter` | restored | It had been given a wait of 6 s after it failed. The case without that wait is back, marked as [R9102](bugs/R9102-a-second-letter-waits-when-a-standby-goes-early.md). |
| The seeds' job `LOOK_UP_OBJECT` | restored | It had become `LOOK_UP_SORTED`. It is back beside that. Its judge accepts that it is listed for its result, and fails a run that does the work after the result was posted. |
| `VersionLeapsTest`, and the script of P4101 | replaced | The first went with its method, and `PromotedVersionsTest` has the behaviour. `ThinLinkTest` allows a backlog 1.25 times its size, where the script allowed 3 with a standby. No real processes show P4101 now. |
| `PlantedBugTest`, and the planted bugs | as strict | Two hints moved, and two ambushes are new. No patch was deleted, and the refreshed ones that were read plant the same bugs. |

The changes from `c06151e8` to `d85df2907` were read in the same way. Nine checks had been loosened, and were made strict again. This page has them at `d85df2907`.

## Trials on real processes

Fifteen scripts that had shown faults of `c06151e8` ran unchanged on `0e2d283c8`, once each, on four cores of a busy machine. None showed a loss or a wrong answer.

| trial | result |
| --- | --- |
| Six shapes of task meet an outage of 12 s | five ended whole, and the one with a bug was listed |
| Work returns a record; a purchase meets an outage; a task pays 30,000 players | each ended, and paid once |
| A deploy drops a value that an idle actor holds | refused |
| An old client reads a renamed component | it fails, and `tern check` had said so |
| A first read beside a slow disk; a client that skips pongs | no empty view in 720; he stayed present |
| The daily reset of 300,000 players | none of 20 quests was wiped. **The script failed all the same:** a bystander's median call took 63 ms during the reset, and 3.5 ms before |
| Two of three disks are lost | `tern lose` refused, and a promotion kept 50 of 50 |
| A backup amid tasks; a restore after an erasure; an old `ifVersion` after a promotion | the gold was whole; the actor stayed erased; rejected |
| Retired founders start on old disks; PostgreSQL's wraparound stop | the region served on; no shard crashed |

The backup of a million actors is from [before these changes](consistent-cut.md#measured), and was not repeated.

## Is a fix left to try?

| bug | none left? | why, or the fix |
| --- | --- | --- |
| R9101 | **no** | A promotion can still tear a letter or a trade if only one group has gone back. Its page has the fix: a vector bears each group's last cold start. |
| E8003, E8004 | yes | The compiler now weaves a task's plain futures, and records the type of each result of work. What is left is code that it does not compile, or whose type it cannot know. |
| KN5, for one region | yes | The loss cannot be avoided. The restore now names an actor of each task that it may tear. |
| D113 | yes | Shared values are now recorded, and large ones by their digests. What a release of format 6 or 7 took over was never stored. |
| A9005 | yes | A replica now judges an absence by its own check and topology, and a region that was lost since is awaited. |
| A stored result whose type has changed | yes | A build that could misread one [is refused](counting-drops.md#results-that-old-clients-read). `c06151e8` recorded no result, so the first build after it cannot be checked. |
| KN10 | yes | Every retired node is told, now that the bound of 32 is gone. Those that retired before disk format 8 were never recorded. |
| C9001, G60, G61, G110, G161, G162 | yes | Each has since had a fix, and `RoomAudit` and `DirectoryCheckClient` are strict again. |
| U4, D204, WD10, E8006 | yes | No value is lost. An actor that raced the count refuses calls until the next deploy. |
| O909b, C3003, K7, KN4, WD11, D7, D110, D200, M8 | yes | Each has had the fix that was left. What remains is on no copy, has the bytes of a power cut, or rests on an operator's word. |
| K18, WD12, E120, E160, E902, E1109, X10, U2009, E151, W60, X200, O40, S8, U7, K10, KN6 | yes | As at `d85df2907`. Only the verdicts at the heads of most of these pages were read again. |

## The promises

`docs/promises.md` is stronger in two places: a commit waits for a witness, and a watch that saw a lost update always ends.
