# A tentative answer that waits for no disk

**The problem.** Since [M15](bugs/M15-a-dead-host-loses-answered-updates.md) a tentative answer waited for its commit, so that it would outlive its host.
On slow disks players saw their own actions late, and so did every read of the tentative view.

## The options

| where the update is kept meanwhile | why not, or why |
| --- | --- |
| The client, which sends it again | Not built. It costs the servers nothing. But an HTTP caller keeps nothing, and a gateway may die with the host. The order between two clients is lost, unless the successor waits for clients that may be gone. |
| The store's followers, which acknowledge before their sync | Not built. It needs no second copy of the bytes. But the answer would still wait for the beat, and for one of eight commits in flight, which slow disks use up. It does nothing for PostgreSQL. |
| **Another node's memory** | It serves every kind of caller, and keeps each position. It costs a message and its answer for each turn that has an update. |

The choice was not close, since the first leaves HTTP out. So only one was built.

## What makes it safe

A successor journals a held part only if the journal ends just before it. That is then as if the commit had landed, which every attempt already allowed for.

Our first rule gave a tail to any epoch, if none had written since. It fails on paper: one successor may miss the tail and show views without it, and the next would bring it back.
So only the very next epoch gets it. The price is a loss when an epoch is skipped. A neighbour that has been asked holds nothing more for an older epoch, so a host that was replaced gets no more acknowledgements.

An update after a lull also waited for a commit, of the shard's clock. The record of lulls covers such a receipt anyway, so that wait is gone.

Every keyed update is now answered ahead of its journal, and so leaves [notes](bugs/K18-a-resent-update-changes-its-place.md). They would have filled their table in seconds, and are now dropped when the commit is through.
That made K18's worst case wider: after a power cut of a cluster's only region, a key that was answered in the last commit's time was taken as new when it was repeated. So a keyed HTTP update waits for its commit again while no other region is in reach.

## What it gave

Three nodes and a Java client on four shared cores, 2,000 calls a second to 200 small shared actors, 10 s a row, one run each.
The build had [runs](runs.md) too, which at this rate are nearly all of one update.

| added to each sync | within 20 ms, before | after | median, before | after | CPU of Tern's threads for a call, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| none | 97.7% | 99.96% | 5.8 ms | 0.4 ms | 509 µs | 497 µs |
| 10 ms | 36.4% | 100% | 21.3 ms | 0.2 ms | 314 µs | 304 µs |
| 60 ms | 5.5% | 99.74% | 101.8 ms | 0.9 ms | 280 µs | 370 µs |

The machine was busy, and the first row was still being compiled, so the CPU figures are rough. The three host loops alone took 197 µs before and 226 after, at 10 ms.
A node that was killed at 60 ms lost none of 24,000 answered updates.

## What it costs

The same load, with 1 ms added to each sync, in a later build whose mirror was switched on and off every 10 s.

| | CPU of the three host loops for a call | of all Tern's threads | median |
| --- | --- | --- | --- |
| off, three periods | 186 to 217 µs | 303 to 357 µs | 5.3 to 5.7 ms |
| on, four periods | 228 to 277 µs | 343 to 419 µs | 0.4 to 0.7 ms |

So an update that is alone in its turn costs about 40 µs more, or a tenth, since it wakes two loops. All the updates of a turn share that.
Asking a neighbour only when a commit is late would save it on quick disks, and bring back the old median there. That was not built.
