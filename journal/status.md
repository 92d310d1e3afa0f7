# Status

What has been mended, measured and not run since `73e3d2378`. [The known issues](../README.md#known-issues) list what is open,
and [that release's status](status-73e3d2378.md) has the last figures of speed, and its own gaps, which still stand.

## Next

1. Losses and wrong answers that are left: the first lines of [the open bugs](bugs/README.md#lost-data-and-wrong-answers). D113 and the `SeasonBoard` have not been touched.
2. Speed, and the standby's gate ([X10404](bugs/X10404-verdicts-stand-still-after-a-cut-has-healed.md)). Begin by timing `73e3d2378` against this code: **no fix has been timed.** Its costs were only counted or estimated.
3. Runs at full size. The three storms were mended on one machine only: half a million sockets, the lobby from sockets, and 137 small machines.
4. What is under [Not run](#not-run) and [Leads](#leads).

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

[The list of bugs](bugs/README.md) has each one, in its last table.

## Measured

All on one machine, which was three to five times overloaded, unless said.

| what | result | goal |
| --- | --- | --- |
| A dead gateway's players ([X10401](bugs/X10401-a-dead-gateways-players-shut-the-region-out.md)) | All back in 60 and 55 s, in the last two runs. Two of three runs on earlier builds missed | 70 s, in three of three |
| An overloaded lobby ([X10402](bugs/X10402-an-overloaded-lobby-serves-nothing.md)) | Two runs passed, and a third could not tell. It serves 61 to 79% of its capacity | 80%, in three of three |
| A restarted region under dials ([X10403](bugs/X10403-dials-keep-a-restarted-region-out-of-service.md)) | In service after 40 and 56 s, in two runs of two | three of three |
| Records of random calls and faults, on `73e3d2378` | 398,000 answers were checked, and no loss of the core was found | none |
| Fresh seeds of `TurnGateTest`, `TaskRacesTest`, `WorkMarksTest` and `--kind copies` | 2,000 each passed, each before later changes to the same code | thousands, on the last code |
| Fresh seeds of `BegunTasksTest` | 1,350 passed | the same |
| Fresh seeds of all kinds, and of `--kind recovery` | 400 and 150 passed, before the fixes of views, epochs and erasures. Those had 60 to 400 each, and N9 and N10 only 16 | the same |
| `./tern test`, on `a297dfeb6`, with nothing beside it | 6,914 passed and 2 failed, in 1,572 s. Both were then mended. The whole has not run since | none fails; 900 s |

## Promises and checks that changed

- The fault model's seventh item no longer excuses a throttled or starved socket. It now says that a node which is wholly silent for 7 s is taken for dead, with its players. More frequent pings could lengthen that.
- Its exception for a view that goes back names the neighbours' memory, where it named 45,000 actors. It stays until [N9](bugs/N9-a-confirmed-view-goes-back.md) is fixed.
- Three rare branches were reached by 1 or 2 seeds of 500 before, and hardly at all after the fixes. `SimulationTest` now demands each of seeds that aim at it, in place of the ordinary ones. A review found that somewhat weaker, since each such seed has one kind of fault.
- `StarvedPresenceTest` first allowed 25 s for a leave, and now 38 s. It bounds no lateness closely.
- A handover to a resident is a new alarm, which fails a seed.
- `LeaderBesideHostsTest` no longer judges a hand-over that begins within 10 ms of its successor's death, since that one had already agreed. One timing of ten had shifted there. Most timings must still be judged. A review found it nearly as strict: it does not check that the successor had answered.
- The simulator no longer repeats a call whose twin is unanswered, and its judge no longer excuses a refused update that was applied.

## Not run

- Any timing, and anything on more than one machine. `./tern promises` and `./tern audit`. The new code's duplicates have not been gone through, and six changed files have over 600 lines.
- What is left of O11602, O11603 and K9601 has no marked case.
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
- `SocketTest` fails on an overloaded machine.
- N23, N28 and KN30 were not traced.

## Leads

Most are from reading, and none has a test that fails.

- A restore drops an erased multi-instance actor's verdicts on numbered updates. A swap of prefixes between issuers of one name is not seen.
- `UnfinishedTaskAnswers.causedBy` takes a callee's lost end for a passing fault.
- `tern lose` goes on after a minute if the holder is silent, and no restore asks about a spare that was ahead. `Promotion.isPossible` reads a failure to empty the spare as "cannot be promoted".
- If versions and clocks are level, the order of a restore's sources decides.
- A copy whose line is already late refuses light callers too. On one commit `HotActorOverloadTest` lost the first 6 of 100 so; twelve seeds on a later one lost none. That belongs to KN13.
- The final refusals of an overload have not met the check of the promises. Another checker took them for doubts.
- A call's deadline is not forwarded abroad, and a gateway does not take back a call whose socket has closed.
- A socket client with random or reused ids has new calls taken for retries in an overload.
- A throttled socket counts as alive until its buffer has drained.
- Nobody answers `AskKeys` for an actor that was deleted, so its successor's chosen keys may be refused for 21 minutes.
