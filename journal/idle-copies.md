# Idle copies are not woken

**The problem.** With five regions, `guilds.toml` cost over 300 µs a call. Its profile was flat, and nearly all cache misses: each step of an update came back to objects that had gone cold.
An update is pushed to far copies that are mostly at rest, and each push built a whole `Copy`.

## What each change gave

Five regions of one node each took 7,260 calls a second on five busy cores. The figures are shares of all samples before, from one profile before and one after the first four changes.
The changes touch different frames, and were not run apart.

| change | frames | before | after |
| --- | --- | --- | --- |
| No visit in a wait's first 300 ms | visits | 4.3% | 1.1% |
| The outbox's mark is deleted with the next batch | the log's and the applier's threads | 10.2% | 9.1% |
| A push is saved at rest | taking pushes, and copies' saves | 6.0% | 5.0% |
| That, and a first save goes back to memory at once | the output gate | 7.2% | 4.6% |
| A query is answered at rest | | | not measured alone |
| One push a round trip, to a copy that nobody watches | | | not measured alone |

All six together, on eight cores of a quieter machine whose other cores ran [a drain](full-size-drain.md), three runs each in turn:

| | µs a call | median call | visibility, p99 |
| --- | --- | --- | --- |
| before | 345, 330, 397 | 6.5 to 6.9 ms | 315 to 365 ms |
| after | 303, 289, 317 | 7.9 to 8.4 ms | 442 to 447 ms |

Held pushes explain the later visibility. We do not know why the median rose; a guess is that the hosts now keep the long beat. The whole peak was not measured, and shared actors are under a fifth of it.

## A copy that is woken during such a save

| option | why not, or why |
| --- | --- |
| Its calls wait for the commit | A tentative answer would wait for a disk. |
| It starts from the new state, marked as not yet shown | A second way to build a copy. |
| **It starts from the old state, and takes the push again** | Its next save is a snapshot, since the store is ahead of it. |

## What failed

- Postponed visits were late to notice a sequencer's new host, and `StoppingHostTest` left two tasks in doubt. A change of owners now begins them all.
- The new timing showed [M540](bugs/M540-verdicts-pass-each-other.md).

**Left.** An update is still saved by the sequencer, the home copy and each far copy, and the home copy stores the state a second time. Acknowledgements go one by one. A hot actor's results are written twice.
