# What a tentative answer waits for

It waits for its journal, and for a neighbour's memory only if that is late. [The last section](#the-journal-again-while-it-is-prompt) has that design. The others describe the one before, in which it waited for no disk.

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
Asking a neighbour only when a commit is late would save it on quick disks, and bring back the old median there. That was built later, for another reason.

## The journal again, while it is prompt

**The problem.** Two memories do not outlive a power cut. With a store that was well, the check of the promises lost 11 answered updates in one `power` scenario, and was given an excuse for it.
Three lesser faults lost some too ([KN24](bugs/KN24-a-tentative-update-is-rejected-as-lost-after.md)), and a lost key could change its place ([K18](bugs/K18-a-resent-update-changes-its-place.md)).

**The rule.** An answer waits for its commit. Only if that has taken 100 ms, or an earlier one has, or the store is slow as a rule, are the neighbours sent the update.

| option | why not |
| --- | --- |
| The neighbour at once, as before | It loses updates that could have been stored in a few milliseconds. Its code is that of `77c1a9ed`. |
| Always the journal | Promise 5 has answers leave without the store. |
| Ask every silent neighbour for 10 s | Tried. When two nodes of four were cut off, the rest refused their copies for all that time. Both neighbours are now sent each part, so the long wait is needed only if both are silent. |
| Let an answer wait for a neighbour until the call times out | Tried. A stand-in has spent most of a call's time on finding the store away. An answer that is short of time now leaves once its part has been sent. |
| Give a tail only to the very next epoch, as before | A restart of the store can use up several epochs that never serve. |
| Have every epoch write before it serves, to mark that it has taken the tail | It adds a commit to every failover. The store already says which epoch wrote last, so only one that has given up on a silent host must write first. |
| Have a successor pass a tail on to its own neighbours before it has loaded the copy | A part that follows a gap would be taken for a later update by the next epoch. |

**What it costs.** One region of three nodes, and eight HTTP callers with `wait=tentative`, all on three cores of a machine that was overloaded. Each row is one run of 8 s, with about 1,000 calls, so the figures are rough.

| added to each sync | median, neighbour | journal | 99th percentile, neighbour | journal |
| --- | --- | --- | --- | --- |
| none | 12 ms | 18 ms | 70 ms | 56 ms |
| 10 ms | 13 ms | 29 ms | 42 ms | 54 ms |
| 60 ms | 9 ms | 28 ms | 29 ms | 127 ms |
| 300 ms | 6 ms | 6 ms | 21 ms | 29 ms |

So an answer takes one commit longer, about 5 ms on quick disks, as the tables above also found. On disks of 10 ms it misses the deadline of 20 ms again.
At 60 ms many answers came sooner than a sync. We take it that commits queued behind each other and so were late, and did not trace that. We chose the journal, since a loss weighs more than those milliseconds.
