# Moving the audit into the check of the promises

The move is not complete, so the audit stays. Deleting it would lose the right-hand column below, and the only run of real nodes under faults and load that `./tern test` judges from outside.

New, in tests/promises/check/record/machines/. They use the existing judge, add no line, and report a missed expectation under R85.
Each also fails if a node ended by itself or logged an alarm (the audit's `no-alarm`, by logs only, and only in these scenarios).

| audit's scenario | now in `./tern promises` | still only in the audit |
| --- | --- | --- |
| quick | parts in `crashes`, `pauses`, `links`, `power`, `disks` | **its place in `./tern test`**: no scenario of the promises runs in CI, and that judge excuses no busy machine |
| nodes | `crashes`, `pauses`, `power`; a paused region in `clients` | |
| zones | `zone`; six nodes a region, two failing together, in `growth` | |
| disks | `disks`; new `damaged` | |
| full-disks | new `failing` | its 1,500 calls a second |
| failing-disks | new `failing` (full disk fails a replica, status names it, restart beside it); `store`; the coordinator dies in `stalls` | `warm-copies-serve` (R5.b skips a region with a dead node) |
| stalled-store | `store`, `stalls` | |
| new-nodes | new `turnover`; stops in `crashes`, `upgrade` | |
| clocks | new `clocks` | |
| links | `links`, `detour`, `five`; packet loss in new `lossy` | |
| combined | new `lossy` (empty disk in place of flipped bits), `stalls` | |
| handovers | new `relentless` | 400 claims and moves a second |
| postgres | new `postgres` (R5.b is not demanded while the one database is down; nor did the audit) | |
| rot | new `rot` | afterwards: `backup --stopped` of two damaged disks, and its restore |
| secure | `players`, `secured` | |
| backup | `backup`, `lost` | |
| join-leave | `regions`, `reshuffle` | 200 claims and moves a second |
| ownership | contested names in the load | 100,000 actors, a join inside a cut, `no-ping-pong`, `crowd-size` |
| rejoin | `regions` | the same addresses; a disk from the earlier life stops its node; `unknown-region-refused` |
| founder | | all of it: sole founder returns empty, `store.groups` changed (EmptyDisksIT has the first, with no load) |
| lost-disks | `disks` (two empty, one behind) | `region-waits`, status names `backup --stopped`; two damaged and one empty |
| large-states | `large`, `backlogs` | kills and power cuts timed amid large saves |
| retries | tasks in the load, `abandoned` | `task-is-one-run` for minted keys and random numbers |
| upgrade | `upgrade` (an added field) | `upgrade-refused`; `fields-kept` for a rename and a widening |
| bad-code | `runaway` | `heap-costs-one-node`, `sound-code-not-convicted`, `bug-is-shown`, a ban that outlasts a restart |

Rules with no twin in any scenario: `reminders-on-time`; `serves-during` (99.5% through *any* fault of one zone, where the promises' judge excuses a region with a node down);
the read-back after a last cut of all power; and the mode for separate machines (`audit record`, `read-back`, `check`).
Twins, by reading the names and not the code: never-lost R1.a, one-order R1.b/R2.a, prefix R3.a, own-suffix R3.b, own-updates-shown R3.c, submission-order R3.d, linearizable R2.b/R35, applied-once R15, first-outcome R16,
rejected-/refused-unapplied R12/R13, if-version R21, receipt-resolved R5.c/R24, socket-order R31/R32, never-less-than-told R34, region-never-back R33, letters R42-R44, reminders R45, deleted R46, watches R52-R54,
restore rules R73/R74, intruders R80, answered-in-2s R2.c/R22, visible-in-3s R4, serves-when-healthy R6.b (99% for 99.5%).

Found on the way: the audit's `rot` is stale. Since 3571d6a26 a replica that opened blank is not scrubbed after a minute, and a first port, with the audit's steps, waited 90 s in vain. The new `rot` restarts the node first, and passes.

The first port of `postgres` broke R5.b once, for a cold actor while the one database of both regions was down. It was given the allowance that the audit has. [The results](../tests/promises/RESULTS.md) have the runs since.
