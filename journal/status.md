# Status

What has been measured, missed and not run since `c06151e8`. [The known issues](../README.md#known-issues) list what is open.

## Next

1. What attacks on the new protocols showed: E8001 to E8010, and B8001 to B8005. None has had a fix. E8004 and E8008 came with the new code for tasks and first reads.
2. The other losses and wrong answers of the known issues. Each has [a fix left to try](replaced-tests.md#is-a-fix-left-to-try). No speed work starts before these two.
3. The directory, and then the peak, the lobby and the players. None is begun.

## Built

| what | page |
| --- | --- |
| No package cycle but the API's | |
| One contract for tasks | [task-failures.md](task-failures.md) |
| Drops are counted, and a missing field fails a client | [counting-drops.md](counting-drops.md), [first-build.md](first-build.md) |
| True first reads, due reminders, and keys of other regions | [first-read.md](first-read.md), [due-reminders.md](due-reminders.md), [keys-of-other-regions.md](keys-of-other-regions.md) |
| A backup is one cut, and its restore a power cut. Erasures are final | [consistent-cut.md](consistent-cut.md), [restore-as-power-cut.md](restore-as-power-cut.md), [erasure.md](erasure.md) |
| No number is used twice | [number-floors.md](number-floors.md) |
| No remedy destroys the last copy. `tern vouch` is gone | [remedies.md](remedies.md) |
| One budget for a host's memory | [memory-budget.md](memory-budget.md) |

## Measured

All on one machine of 32 cores, from which a hypervisor took up to a half while it was busy. Each is one run.

| what | result | code |
| --- | --- | --- |
| `./tern test`, with nothing beside it | 5,796 passed in 1,334 s. It was 1,606 s | `508a1361` |
| The classes that were changed since, the lint and the planted bugs' patches | passed. The whole run was not repeated | the last commit |
| Seeds of backups | 2,000 of 2,000 restored whole. Without the cut's number, 19 of 40 fail | before the cut was merged |
| A backup of a million actors under load, on three regions with standbys | 44 s, and all 2,155 trades were confirmed. It was not restored | likewise |
| The import on heaps of 400 MiB | no node ended | `716e2bf9` |
| A task that pays 30,000 players | paid all | before the contract was merged |
| Fresh seeds of all kinds, from 71,000,001 | 600 of 600 passed | `508a1361` |
| `./tern promises destroyed` | 14,220 answers, and no line broke | with the last change to watches |

## Missed

- **The tests take 22 minutes, and not 15.** The longest are `SimulationTest` (724 s), `EmptyDisksIT`, `OldDataIT`, the lint and `CrashPointTest`. The quick audit and the tutorial still run alone. They have not run on two cores.
- **`runtime/` has grown by about 6,300 lines** of main code, for the capabilities above. The manual still has about 88,000 words.
- **The memory budget is no proof.** Followers' logs, peers' queues and promoted hosts lie outside it. X4 is partly fixed, and S880 and KN17 are untried.
- The [loosened checks](replaced-tests.md) are strict again, and nobody else has read those edits. K7's and D110's are expected to fail. With `vouch` gone, the audit's `combined` excuses a restarted region's single-instance calls until its cut heals. An excuse that ended 3 s sooner missed (96.56%); this one passed its one run.
- The audit's [move](audit-move.md) is incomplete. The scripts in `tests/lint/old-files.txt` are still excused from the lint, some that were changed too.
- `OwnedActor` (657 lines), `ActorEffects`, `OwnershipRecord`, `Copy`, `CopyReplicator`, `BatchOrderer`, `ShardMeta` and `TaskRun` are not split.

## Not run

- **No benchmark.** What a call now costs is unknown, and so is whether the budget refuses more of the peak or the lobby. A frame has 8 more bytes, and chosen keys now travel to every copy.
- The whole of `./tern promises`, `./tern audit` and `./tern mutate`. Scenarios of the first two were changed. The planted bug `task-logs-made-up-key` survives its test.
- Thousands of seeds of any kind but backups. `context.clear()` is in no seed.
- Nobody but their author has tried `tern gone`, what retired founders are told, the listing of a second region, or backups of PostgreSQL. The memory budget had one small trial.
- On real nodes: a leave, a promotion or a deploy during a backup; `tern gone --url`; `--newer`, `--ignore-dates`, `--rehearsal` and `--without-erasures`.
- These tests were not seen to fail without their fixes: those of TypeScript's results, X10, WD5, K1001, `SocketPulseTest`, `LateCallsTest`, and part of W60, M13 and the import. `UpgradeCheck`'s place in `BuildGate` and the leader's bound on pending bytes have none.

## Unexplained, or rough

- In one flood at 256 MiB, 6 of 187 accepted updates of shared actors were not read back within 25 s. Whether they were late or rejected is unknown.
- Before its restore, a new cluster's `tern status` may say that the directory has no leader.
- `await` of a TypeScript reference whose actor has a method `then` never ends.
- The test of the daily reset timed out as it enrolled its players on a busy machine. With more time for that, no quest was wiped.
