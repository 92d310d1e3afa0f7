# A backlog's results are written once

## The problem

An update of the lobby carries 35 bytes, and in a drain 530 to 745 reached the disks. A region wrote each result twice: [ahead of its confirmation](results-ahead.md), and then into the archive,
from which it was deleted a second later. Its standby logged both again.

## Options

| option | why not, or why |
| --- | --- |
| An operation of the store that appends a part of another value | Every store, and the standby, would have to know it. |
| Results in memory, archived only if nobody takes them | A power cut loses them. |
| Tell the verdicts first, and record them a second later | It needs no new state, but after a crash a receipt that was confirmed would be pending again. |
| The sequencer keeps its pages until the clients have heard | It also serves results that are logged at home. But pages are released in order, so a drain's first rebase would fill the window and stop the ordering. A successor would need the sequencer to give any result. |
| **The stored page stays, and the header leaves its runs out** (`KeptResults`) | No record changes. A stored page that the header's position covers is the confirmed one, since its rivals are deleted in the batch that saves that position. |

Only the last was built. Its first form kept a page for 5 s from its confirmation, and 32 MiB in all. On a steady 75,000 a second that wrote 653 and 662 MB in 15 s, against 800.
But a drain's verdicts wait up to 5 s for a rebase, so it would have saved little there. Now the 5 s begin when the verdicts may be told, and the bound is the host's memory, which holds untold results anyway.
A successor reads the kept pages before it serves. They are smaller than the journal that they replaced, which it would have read.

## What it gave

`lobby-drain.toml` was cut to three regions of one node, with standbys. They sent 250,000 updates a second, a tenth of them at home, through a cut of 30 s.
Then the load fell to a tenth, the home's syncs took 100 ms, and 7 million drained. The machine was busy, so only the bytes count. Each column is one run, untrained.
Bytes on disk are the `write_bytes` of the nodes' threads, from the heal until 3 s after the backlog had gone.

| bytes an update, in the drain | before | after | again | again, on a later build |
| --- | --- | --- | --- | --- |
| committed by hosts | 87 | 52 | 56 | 53 |
| of which to the archive | 38 | 1 | 2 | 3 |
| on disk: logs, and their new segments | 358 | 267 | 288 | 286 |
| on disk: folds and merges | 169 | 131 | 211 | 98 |
| **on disk, in all** | **534** | **404** | **505** | **392** |

**The aim of 250 is missed.** Twice what hosts commit is about 105. The other 140 of the logs fit the standbys catching up on the cut, with the spare taking the drain meanwhile; that was reckoned and not traced.
Folds and merges fall where they happen to, and are mostly of the journal, which takes 62 bytes an update.

## What is still written twice

- **Results with no backlog.** They are logged at home, since [the round trip](results-ahead.md#only-when-they-are-late-anyway) would make them late, and then archived. That is 40 of about 200 bytes that hosts commit for an update.
  The fourth option above would end it.
- **The journal, at the standby.** To leave it out was weighed, and not built. A promoted copy would not know which of its updates the sequencer has, or still has on their way.
  Until it reached the sequencer it could call no receipt lost, recognise no repeat and number no new update, so a promotion in a cut would stop it. And it would lose a whole cut's updates, where it now loses those of the last moments.
  A standby that catches up could instead be spared the values that the log later replaces or deletes.

## What failed

- Pages were first kept for 10 s. `StoredResultsTest` then found them in the outbox after it should be empty.
- The header first held those runs without their results. `ManyVerdictsTest` found that header too large.
