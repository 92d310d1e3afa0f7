# Replaced tests, and what is left of the losses

The work on tasks, values, backups and remedies replaced many tests. A fault test may be replaced only by one as strict, and a bug that loses data is closed only once no fix is left to try.
This page checks both for the changes since `c06151e8`. The judgements are model-labelled, by a model that wrote none of those changes. They come from reading, and nothing was run.

## Tests that were loosened

All have since been made strict again. K7's and D110's cases are marked as expected to fail.

| check | what it no longer catches | the edit that restores it |
| --- | --- | --- |
| `SafeguardsTest#aRestoreEndsTheWatchesThatHaveSeenMore…` | The update after the restore was taken out, and **that hides a regression.** `WatchCursor.undoes`, `StandingQuery.evaluated` and `ClientWatches.checked` compare versions. One update now leaps past every old mark, so a watch that saw lost updates goes on and is not told. | Put `appendToBoth("south", 4)` back after the restore, and expect a new watch's one version to be 2 modulo 1,000,000. To pass, a watch must compare with the version that the actor leapt from. |
| `UnjournaledKeyTest#andThoughItsCommitHasToBeSentAgain` | It draws its fault up to ten times, until the answer comes within a second. So most draws could miss, where none of three could. | Take back the body of `c06151e8`. Have the host resend an unanswered commit within the second, or script when the store reports the loss, with a case for each side of that second. |
| The audit's `combined` | Without `vouch`, only oregon's minted keys must wait. But its nodes are marked `silent`, which excuses its tentative calls too, for 15 s and 10 s more. It also lengthens the excuses `mayPrecedeJournal` and `mayBeUnsaved`. | Pass `{ waits: 'oregon' }` in place of `silent(…)`. In `checkService`, leave out of `local` only the calls that are not of `MultiLog` and overlap a fault whose `waits` is their region. |
| R5.b in the promises' `postgres` | After a failure at a cold actor, the line was waived for every actor while the database is down. The reason holds only for cold ones. | In `checkServedDuringFaults`, also demand R5.b of the keys `shared…` and `flurry…` when `onlyDuring("stalled-store", "cut", "every-store")`. |
| `OnlyRegionGoesBackTest`'s marked case of K7 | It was deleted for a limit, though K7's page has a change that makes it pass. | Put `anUpdateThatWasConfirmedAsItsHostDiedIsMissedToo` back, marked. |
| `UnknownTermsTest`'s marked case of S8 | It was deleted, and no test shows the limit that took its place. | Put `orThoughTheGroupWentOnUnderThatReleaseToo` back, unmarked, ending in `isNotEmpty()`. |
| `EarlierBuildTest#norAListADeque` (D110) | It demanded a refusal. Its successor shows that the build is admitted, and that a later one can mend the actor. | Assert that `objectionToTypes` refuses a deque after one unmarked schema. It must then ask for `host.types_unchanged` whenever the build has a deque or a sorted collection. |
| `BackupGapsTest#aFailoverChangesNothingInTheCut` | It crashes one host, where it crashed the whole region. `BackupCutTest` sees such a backup begin again, and does not restore it. | Add the case with all of west crashed and started, and expect both gifts on both sides. |
| `StuckTasksIT`'s last `check`, and that of `SchemaChangeIT` after a changed constant | `run` became `attempt`, so any exit code passes. | Assert `exitCode()` is 3. |

## The other replacements

"Contract" means rightly changed, with a contract that was meant to change.

| tests | judgement | why |
| --- | --- | --- |
| `PlantedBugTest` | as strict | A hint must be among the case's own seeds, and meets the same predicate. All are searched if it fails. |
| The runner's parts of a class | as strict | Each JVM deals the same sorted leaves of the discovered plan, so each case is in exactly one part. A parameterized method is one leaf. The lint is still a job of a whole run. |
| `HostMemoryTest` | stricter | It waits 10 s, not 30. L40's case would now pass at 28 s, which is still the bug, so it rightly stays marked. |
| `Market.audit`, `KeptReceipts`, `LayeringTest`, `CostlyJournalTest`, `LongBacklogTest`, the audit's damage to disks | as strict, or stricter | Checks were added, moved or unmarked. Receipts are matched by actor, as they are numbered. |
| The promises' `withCounts`; `Versions.updatesIn`; `EventFollowerTest`, `SavedEventNumberTest` | contract | Versions are reduced only from the first loss on, and R117 judges the raw ones. Nothing yet checks that a raw version never falls back below its leap. |
| `MixedSimulation` and `RestoredTradesTest`, which accept loss | contract | A restore into fewer regions now asks if a task was running. The audits of gold are the same, and half the mixed seeds restore with no such word. |
| `DisasterScript`, `Drill`, `BackupOrderTest`, `OneLifeTest`, `GivenUpHistoryTest` | contract | The operator names the order of backups. The refusals are asserted, and so are the restored states. |
| `BackupTest`, `RestoreCoverageTest`, `HalfRestoredTest`, `DoubtfulEffectsTest`, `ForgottenNamesTest`, the rest of `BackupGapsTest` | contract | A backup is a cut. Cases of the restore actor by actor keep that path. |
| `RestoredErasuresTest`, `SiblingClustersTest`, `ExportIT` | contract | An erasure is final. All four marked cases are in, and an erased key must now reject updates too. |
| `TaskShapesTest`, `JobRun`, `TaskWorkload` | contract, and stricter | Every leg must end whole, no handler may hear of an outage, and a pool's update may no longer be lost. |
| `BlockingReplayTest`, `HalfDoneTaskTest`, `TaskAcrossBuildsTest`, `UnattendedTaskTest`, `HeapIT`, `JdkFuturesTest` | contract | A passing failure never reaches the code. A task that is listed is also checked for its reason or its state. |
| D7's marked case | contract | With one recorded schema, no state lacks a field. With more, `UpgradeCheckTest` has the refusal. |
| `LongAbsentBuildTest`, `NewComponentTest`, `RestingCopyDropTest`, the rest of `SchemaChangeIT` | contract | `discarded` keeps the old cases on their path, and the count has cases of its own. |
| `RenamedSubjectKeyTest`, `LoginKeysTest`, `FollowIT`, `SocketPulseTest`, `WaitsTest` | contract | Each tolerance became a refusal or a wait, which is asserted. |
| The cases that used `vouch`; those that now turn standbys off before `lose` | contract | Each reaches its old state another way, and keeps its assertions. Cases of the word itself are gone with it. |
| `SilentLossesTest`, `OldDirectoryTest`, `OldStoreIT`, `StoreMachine` | contract | The guard's case passes, and a twin shows the limit. KN6's case counts leaders in every timing, but ignores the simulator's other findings. |
| Marked cases of K16, K18, E60, K221, M17, M82, M83, C2101, E92, E120, E160, E180, E1107, D20, D113, D202, D203, KN8, U2009, U7, KN3, KN5, KN7, KN9, K10, D640 and S181 | contract | Each asserts the stated outcome. |
| Deleted marked cases of O40, W8, and K7 in `StoreGoesBackTest` | contract | O40 and K7 have unmarked twins. W8 concerns only the sample's earlier builds. |
| Planted bugs | contract | Five went with their code. `task-logs-made-up-key` is caught by `TaskAttacksTest#aKeyOfNoRegionEndsItsTaskAsARejectionDoes`. Its old test refunds on any failure, and a host now finds such a key invalid. |

## Is a fix left to try?

| bug | none left? | why, or the fix |
| --- | --- | --- |
| U4, D204, WD10 | yes | An actor that holds a value which the count missed refuses calls, and a parameter loses only a discarded field. |
| O909b, C3003 | yes | An actor now keeps [the versions that it leapt over](number-floors.md#watches), so a watch is always told of a loss. |
| K7 | yes | [A commit now waits for a witness](witnessed-commits.md). What is left has the bytes of a power cut. |
| D7, D110, D113 | yes | The operator's word is asked for sorted collections and for backups too, and initial values are recorded. [What is left](first-build.md#what-is-left) was never stored. |
| D200 | yes | Code is followed through interfaces, and a class whose code cannot be followed is refused unless it is marked. |
| KN5, for one region | **no** | The loss cannot be avoided, but its silence can. The page names the fix: callees keep a record for a week, as traders do. |
| KN4 | yes | `promote --stopped` reads a promoted guest's disks too. What no disk that is left knows to be committed is lost. |
| G60, G61, G110 | yes | A region that was left alone and is joined again now [has a guard](remedies.md#a-region-that-was-left-alone). |
| KN10 | yes | Every retired member is now told who replaced it. |
| WD11 | **no** | `tern erase` can succeed before the list has the key. Refuse it without the list's folder, unless the operator says so. |
| M8 | yes | Keys that may be of `675720e5` are in doubt. The bounds on memory are a true limit. |
| K18, WD12 | yes | Promise 5 demands an answer that no disk holds, and a forgotten key has the bytes of a new one. |
| E120, E160, E902, E1109, X10, U2009 | yes | What is needed was never stored. Each refuses, or deletes nothing. |
| E151, W60, X200 | yes | What is left is the same in every run, a stated bound, or a key that was given away. |
| O40, S8, U7, K10, KN6 | yes | The data is on no copy, two disks were bad first, or a fence lied. |

The other pages of these losses admit nothing that is left.

## The README and the promises

The known issues omit these open losses and wrong answers. None is a limit that no system avoids.

- The watch that is not told of a loss, and what is left above of U4, K7, D113, D200, KN5, G60 and M8.
- With `allOf`, one branch's rejection hides a bug in its neighbour, so the task ends half done and is not listed.
- An old Java client misreads a bare result whose `long` became a `double`. Only `tern check` says so.

`docs/promises.md` gives up nothing beyond the limits that it was meant to state, and the host's budget of memory. Three of its statements go too far.

| statement | what is so |
| --- | --- |
| "A watch that has seen more than the actor now has ends" | Not once the actor has had one update. |
| "Nobody who is left had heard of the last updates", among what no system avoids | K7's fix avoids the 0.3 s within a region. |
| "The disks alone suffice if they are from a time at which every other region had left", likewise | The configuration could tell, as it does at the first join. |
