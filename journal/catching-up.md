# What is shipped when a holder is behind

## The problem

After a cut, nothing leaves a region until its standby has all that it logged meanwhile. A hot lobby's home logs 175 bytes for each of its own updates, so a cut of 36 s left 950 MB.
Its gate stayed shut for 3.5 s on 32 shared cores, and for 9 s on four. No verdict reached any other region, and ordering stopped once each was owed 80 MB.

On one machine with one disk it was worse. The disk lagged, so every standby was late, so every spare was sent everything too, and logged it three times.
In that drain 114 bytes an update went to spares, beside 158 to standbys, and ordering stood still for 24 s.

## A standby is sent only the writes that last

Spans were later replaced by [one run, in pieces](pruned-runs.md), which is made during the cut.

Nearly all of that log is journals, results and states that were deleted or replaced within a second. A `PrunedSpan` keeps every entry, batch and sequence number, and leaves out the writes that later ones of the span replace. No format changes.

| option | why not, or why |
| --- | --- |
| Keep a hot journal out of the standby | [A promoted copy could give no true verdict.](results-written-once.md#what-is-still-written-twice) |
| Fill the standby afresh | It sends all the data, and gives up the copy. |
| Prune every group up to one common cut | A group's positions could not count until all had reached it. That needs a field in the header, and a fixed point at promotion. |
| Prune during the cut, so that a span is ready at the heal | Distinct actors would fill any bound in seconds. |
| **Prune only entries whose needs in other groups are stored already** | Any promotion applies all of such a span. The quiet groups catch up first, as they are, and the busy one then prunes. |

- The rows in the middle of a span may never have been. So it travels as one request, each entry bears the needs of all, and a holder applies such entries in one step.
- A leader does not know which batches its store skipped. But one that follows an applied batch of its shard, in the same epoch and with the next sequence, was applied too. Only within such a chain does a write replace another.
- A staged value lasts as long as any write that was made of it.
- A span is no larger than what the holder has taken in a second, or it would look silent. One that saves less than half is sent as it was. [At full size](full-size-lobby.md) pruning saved far less.

## A spare is fed only when that helps

It is fed if the standby fails, or answers half as fast as the spare has at its slowest in 5 s, or is twice as far behind. To give it a quarter of the window had not been enough, since that still kept up with 30 MB/s.

## What it gave

Three regions of one node shared four cores with the generator, on a busy machine. Each sent 15,000 updates a second of ten times the lobby's size, so the bytes were the lobby's at full size and the work a tenth.
The home was cut off for 24 s, and then its syncs took 100 ms. Each row is one run, and adds to the one above.

| | the home's gate opened after | refused in the worst 5 s | MB/s to spares, until then |
| --- | --- | --- | --- |
| before | 9 s | not recorded | 13 to 52 |
| no spare for a prompt standby, and [a window for results that leaves out the far gate](results-ahead.md#a-window-that-times-only-the-store) | 9 s | 11% | 7 to 42 |
| pruned spans, and [a throttle that forgives a cut](full-size-drain.md#the-throttle-after-a-cut) | 3 s | none | 27 to 58 |

The rule for spares as it now stands came later. In [the drain that counts bytes](results-written-once.md#what-it-gave) all of these together gave 358 bytes to disk an update, where it was 392 to 505, and the gate opened within 2 s.
**The aim of 250 is missed.** Hosts committed 69 bytes an update, standbys were sent 104 and spares 25, and folds wrote 81. The rest of the catching up is journals that far regions queued in the cut, which are still alive.
The first verdicts came after 8 to 12 s on those cores, since [they wait for a rebase](full-size-drain.md#what-a-drain-waits-for-with-standbys) of all that is queued.

## How it was tested

`StandbyRowsTest` gives real tables 8,000 pruned entries with fences and with stale, early and repeated batches, and compares the rows. Seeds seldom have enough log to prune, so a build that prunes whatever is 50 ms behind ran 245 seeds with standbys, and `./tern promises destroyed spared` on real nodes. Nothing broke.
