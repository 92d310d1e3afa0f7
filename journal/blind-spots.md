# What the seeds did not see, and checks in the code

## The problem

Of 26 one-line bugs planted in `core` on db48508, 2,000 seeds caught 18. The simulated world was kinder than the real one. Its
store always served the latest state, a turn took no time, and no actor was large enough to need a second page of anything.
The code, for its part, stated its invariants in comments only.

## What was added

| blind spot | what a seed now deals | the other option, and why not |
| --- | --- | --- |
| Reads always saw the latest state. | In two seeds of three, half or all of the reads see nothing newer than their mark, and a deposed host is still answered from its own epoch. The store keeps an undo log of each shard's last 256 writes. | A copy of the table for each batch is simpler, but costs the table's size for every commit. |
| Nothing needed a second page. | In a seed of three, scans stop after at most 1 KiB. `HostThresholds` holds the other sizes at which a host splits its work, and a seed draws tiny ones. | Actors of many megabytes would reach the same lines, and make each seed far dearer. |
| Ordering beside the loop ran as one event. | It runs a batch at a step (`Loop.offloadSteps`), and the loop's turns come in between. A check fails if the loop touches the state meanwhile. | Real threads would end the exact replay of a seed. |
| A turn took no time, so no call ever queued. | The fault `STARVE` makes each reading of a node's clock take 0.1 to 30 ms, sometimes with a rush of calls. | Charging for each kind of work would need a hook in the code that ships. The clock is read often enough. |
| A random crash seldom falls between a message and its commit. | The fault `CRASH_AFTER_SEND` kills a node in the turn in which it sent something, and prefers kinds of message that the run has seldom seen. | `CrashPointTest` does this exhaustively, but only for four scripts. |
| No state was ever too large. | One seed in twenty sends updates that leave 8 MiB. | |

The first seed to catch each planted bug, from seed 1. "Before" is db48508, given 2,000 seeds. "After" is the commit that added
these; later changes send the seeds down other paths.

| planted bug | before | after |
| --- | --- | --- |
| A read's mark ignores the sequence | none | 3 |
| A handover sends only the first page of outcomes | none | 4 |
| A state is saved while another thread orders on it | none | 5 |
| Ordering that a handover cut short leaves its state behind | none | 1,116 |
| Ordering that a handover cut short is still taken up | 114 | 211 |
| A copy's acknowledgement skips the gate | 18 | 17 |
| A handover's messages skip the gate | 57 | 27 |
| A push skips the gate | 44 | 90 |

The last three rows show no gain from `CRASH_AFTER_SEND`: those bugs are common enough for any crash to find. It stays for the rarer messages.

## A partition that is long enough

A copy was changed on purpose to hold its calls while it cannot reach its sequencer, which plainly breaks promise 5: each such call is refused
after 1.4 s. Yet 150 seeds passed. We first suspected the checker, which had just been taught to excuse calls during a stalled connection.
That was wrong: the same number of seeds, 7 of 1,000, caught the bug with and without that change. The cause was in the faults. A host takes 1.5 s to notice
a cut, and a call another 1.4 s to fail, and the checker judges only a region that no other fault has touched for 4 s. A storm seldom deals all that.

Longer cuts in the storm would have sent every seed down another path, and other faults would still have excused most calls. So every fourth seed of calls now
cuts one region off for 5 s after the storm has settled, and keeps calling its copies (`LongPartition`). The checker is unchanged.
Of the same 1,000 seeds, 91 now catch the bug, which is kept as `copy-waits-while-cut-off`. They take 0.3% more turns, and 11,000 seeds without the bug raised no false alarm.

## Checks

`Check.that` is always on. A failure inside a shard's turn ends the shard's epoch, so that nothing which waits at the output gate leaves,
and the next epoch starts from the store. `BrokenInvariantTest` shows that with a store that hides one batch of a journal.
Two places run outside any turn. The commit pipeline catches a failure and ends the epochs of the shards in that commit.
A budget mends its count before it fails, because one miscount would otherwise fail every later turn of the whole host.

## Wrong guesses

- **Steps made the simulator weaker at first.** With steps of at most 20 ms, in a third of the seeds, 5,000 seeds missed a bug that the
  old single event of up to 100 ms had caught at seed 114. What mattered was for how long the state is lent, and not in how many pieces.
  Steps now take up to 100 ms, in half of the seeds, and `OffloadedOrderingTest` scripts the case. Only the comparison with the old simulator showed this.
- **"A copy never has more verdicts than updates" had held on 400 seeds, and was false.** Seed 371 had a deposed host receive a push
  that answered its successor's updates. Its save could never have committed, but it went on with a journal that made no sense.
  A copy now ignores such a push, and its acknowledgement meets the fence.
