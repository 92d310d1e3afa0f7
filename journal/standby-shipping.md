# Shipping logs to a standby, on real nodes

[The protocol](standby.md) says what a standby holds and when. This page is about where it keeps that, how it is filled, and how it becomes the region.

## The problem

A promotion must serve a region of any size within 60 s. So the copy must already be a store that hosts can open, on three disks. It must be turned on for a cluster that runs, by one command.
And a standby that is slow or gone must neither slow a commit nor fill a disk.

## What a standby is

Only the last of these was built.

| design | why not |
| --- | --- |
| A log file and tables on each of three nodes, with no Raft, since the log is committed already | It needs its own repair, placement and scrubbing. A promotion must first make the three equal, and then turn them into Raft replicas. |
| More groups in the holder's own store | After a promotion two regions would share one store identity, one planner and one numbering of groups. |
| Separate processes, each with a configuration | Twice the JVMs, and new ports and certificates, so no one command. |
| **A guest store: an ordinary `StoreNode` of the other region, in the holder's process** | It costs a Raft round for each span. |

A guest store has the guard, repair, placement and drain with no new code. A promotion closes it, and opens the same folder as a whole `TernNode`.

**It shares the holder's port.** An address already had a region, so a hello now says which it wants. A client gets *absent* for a region that is not there. The first version refused with a reason,
and clients that looked for a promoted site then logged a warning for each node of the cluster. Only HTTP needs a port of its own, since receipts and tentative views belong to a region.

**It is named by the term since which its holder has been chosen.** With one name for each region, a holder that was dropped and soon chosen again could have emptied two disks of three, and would wait for an operator.
The name is in its founders' names, so the identity file did not change, and a disk of an earlier guest store cannot pass for the present one.

**A promoted region has no member of the directory.** One on the holder's machines would fail together with the holder's own.

**A guest's own cold start must end no epochs,** which are the region's. It would silently skip every later commit. That was seen while reading, and is now a planted bug.

## Filling

| design | for | against |
| --- | --- | --- |
| Copy a snapshot, and then the log | It is what Raft does. | 100 GB takes an hour, for which the log must be kept: 72 GB at 20 MB/s. A new leader starts again. |
| A running scan beside the log | No snapshot. | `APPEND` cannot be repeated, so a row would get some twice. |
| **Pages, each read at one index and put into the log's stream at that index** | It keeps seconds of log, and any leader goes on from the standby's cursor. | No entry is applied while a page is read. |

The standby applies the log from the start of the fill. What that makes of a row which it lacks is rubbish, and the row's page replaces it. `PUT_STAGED` makes one row out of another, so a shard's staged value is copied first.
A page is 128 KiB, and is read twice: once to warm the caches, and once under the lock. A page also deletes what else lies in its range, so a second fill needs no emptying.

## A cut by one number

A first version of the standby's rules was written for one Lamport stamp in place of a vector, with a note in the log of how far the standby had come. It was dropped before it ever ran, for [the vector](standby.md#one-cut-through-all-groups).
The note went too: a leader tells its followers each second how much log to keep, and a node that has not been told keeps all that it may.

## A deposed leader

It finds the standby ahead of its own log, just as a store that has gone back does, and that verdict stops the region. So the verdict passes a read barrier first.
