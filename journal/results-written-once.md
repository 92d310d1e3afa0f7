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

## What failed

- Pages were first kept for 10 s. `StoredResultsTest` then found them in the outbox after it should be empty.
- The header first held those runs without their results. `ManyVerdictsTest` found that header too large.
