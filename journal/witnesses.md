# Witnesses of a store

`tern vouch`, of which this page tells, [has since been removed](remedies.md).

## The problem

From inside, a store that was put back to an earlier time looks like one that never went further. So it is with a snapshot of all a region's
machines ([K7](bugs/K7-disks-that-go-back-together.md)), a PostgreSQL dump or a late standby ([K8](bugs/K8-postgres-goes-back.md)), and a group that goes on
from an old disk and a laggard ([S7](bugs/S7-old-disk-beside-a-bad-one.md)). The region then confirms reads that lack confirmed updates, and an actor that it had
handed over lives twice.

## The rule

It is in `core.witness`, above the `Store` port, so it serves every kind of store.

1. Each batch of a shard stores its own **mark**: epoch, sequence, and a random number for this use of the epoch. An epoch's first batch also stores where the
   last 64 ended. So a shard can say whether its store holds a batch, even after it has gone back and written on.
2. A shard tells the same shard of every other region its latest confirmed mark: [once a second](marks-in-turns.md), and on every message that it sends there, but for the
   results of forwarded calls. The receiver stores the mark in the same batch as whatever the message causes. No actor is taken over without the mark of its giving up.
3. When a shard is opened after a [cold start](cold-start.md) of its store, and always with PostgreSQL, it first asks each region within reach for that mark, and waits up to a second. Nothing else passes between it and a region until that one has
   answered. From then on that region drops what earlier epochs still have in flight, since the new one did not have to reach their marks. Any other epoch opens at once, and asks in the background.
4. A shard that lacks a mark checks its fence, because a successor's mark looks the same. If its epoch is current, the store has gone back, and the whole region stops.
   So it does if the store calls a commit too early though it had confirmed all before it, or grants a host an epoch in which that has written. Neither needs another region.
5. After a cold start a shard confirms nothing, and hands nothing over, until every other region has answered for that shard, or an operator has given `tern vouch`. With four regions or more, [all but one](cold-start.md#all-regions-but-one) will do.
   It serves tentative calls meanwhile, and calls no update lost. A host that founded the region has seen the store blank, and needs no such word.
6. Up to five hosts of the region, its **local witnesses**, from each zone in turn, keep each shard's latest mark in memory. Each store group has its own. [One with no replica holds a commit's marks before it is confirmed](witnessed-commits.md). A shard tells the rest within 0.3 s, as it closes, and whenever they change. One that must ask confirms nothing until most of them have answered, and gives the rest a second.
7. A database knows of no cold starts, so there the hosts vouch for it while they run, and an actor is handed over only once all local witnesses hold the mark of that. If most of the five go at once, rule 5 applies. So it does to a host
   that was paused or out of touch, until every node of then has answered it, or a host that still vouches. Whenever a witness is lost, only [those that hold a shard's mark](bugs/S111-new-witnesses-vouched-for-the-old.md) go on vouching for it.
8. A node with no replica of the shards keeps its marks on its own disk too. With PostgreSQL, each shard [stores the names of three or five](bugs/S131-witnesses-that-share-no-node.md), and changes them only with most of the old and most of the new.
   A commit [is confirmed only once most have synced its mark](bugs/K8-postgres-goes-back.md), and a read once most [have said that they know of no later one](bugs/S161-a-read-did-not-ask-the-witnesses.md). One with an empty disk [catches up first](bugs/S160-an-emptied-witness-counted.md).
9. A region that leaves passes the marks that it holds to its heir.

A group of the store that resumes beside an empty, damaged or absent disk needs no rule of its own. It elects its best log, which is a cold start, and rules 3 to 5 judge that.

| option | why not |
| --- | --- |
| A mark for each store group, as a log position | PostgreSQL has none that survives a dump, and a handover would wait for a second round trip. |
| Marks in the directory | Every handover would wait for a commit across regions, and two regions could not move actors without a third. |
| Epoch and sequence alone | A store that has gone back grants its epochs again, and soon passes the mark. |
| Asking only after the hosts' restart | A host and its database's primary can die together, and the standby be late. |
| After a restart, waiting for one region, or for most | The one that is silent may have been handed an actor. To tell the others of each handover first would stop all moves while one of three is down. With more regions [it does not](cold-start.md#all-regions-but-one). |
| Waiting at every failover while cut off | One crash in a partition would stop that host's actors until it heals. |

A store that has lost only epochs, and no write, fences again until it is past them. Its coordinator likewise numbers its assignments above any that
another region knows, or that region would go on calling the old hosts. The `rollbacks` seeds found that in 14 of their first 200. They also found that a forwarded call must leave its mark, because of the hint that it brings.

## What is left

A write can be known to be missing only by a trace of it outside the store. If there is none, the run in which the store went back and the run in which the
write was never made are the same to every process, and whatever serves in the second serves in the first. Only never serving after any restart would differ. So these remain:

- **A cluster of one region,** unless a host that made the write, or was told of it, still runs, or has its mark on a disk that did not go back.
- **Updates that had not been marked:** those of the last second, or since a partition began, if no host that knew of them runs. Marking each before its answer would make every update wait for another
  region, and stop at each partition. A handover is never among them. With PostgreSQL they are missed only if the nodes' own disks go back too.

These could be narrowed:

- **What only one silent region had heard,** with four regions or more, is noticed when that region answers. A handover is never among that.
- **A copy from before any other region had joined** knows of nobody to ask, until one of them calls.
- **A region that is more than [1,024 writing epochs](bugs/N4-a-region-that-was-away-for-64-epochs.md) behind** is not checked against. Nor is a dropped host of the shard's own region after 64.

## Why a region that restarts while cut off must wait

Take two runs. In A the west restarts on its own disks, while cut off. In B it hands an actor east, and then restarts, cut off, on a copy of its disks from just before, which are A's disks to the bit.
The west receives the same in both. If it confirms a call of that actor in A, it does so in B, and the actor lives twice. That holds for every actor that it has, since any can be moved.
An actor with a newly minted key cannot fork. But in B the region will stop, and its operator must then choose between the newer disks and that actor's confirmed updates.
So only a trace outside the disks can end the wait: a replica that ran on (or, beside a database, a host), another region, or an operator. All three are used.

## What it costs

[Failovers and moves were measured](cold-start.md#what-it-gains-and-costs). The rest is by the design, in a cluster of several regions:

- With PostgreSQL, each failover or move of a shard takes a round trip to the farthest region longer. If a region has just fallen silent, or cannot open that shard itself, it takes up to a second longer.
- Each batch writes one more key of about 12 bytes, which in PostgreSQL is one more row. Each message between shards is about 12 bytes longer.
- A shard that is written to costs each other region one small write a second.
- A region that restarts confirms nothing while another is down, or two others if there are four or more.

In any cluster, the one more key is written, and a host that writes sends each local witness four messages a second, and one that has no replica [one for each commit](witnessed-commits.md).
With PostgreSQL each opening and each handover takes a round trip within the region, and it sends them one for each commit, which waits for their disks, and one for each fence check.
