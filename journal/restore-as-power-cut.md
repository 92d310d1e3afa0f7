# A whole backup is restored as a power cut

## The problem

With no fault at all, a backup that was taken while players paid each other by tasks came back with 87 gold too much. A restore took each actor out of its
backup, and handed it to a region of a new id, in a new era. So every protocol had to ask what a restore might have undone: tasks were listed as stuck, journals
were dropped, and receipts became invalid. A consistent cut alone would have mended the gold, and none of that.

Every protocol already bears a power cut of the whole cluster. A restore that leaves the same rows, under the same region ids, needs no case of its own.

## How the rows get in

| option | verdict |
| --- | --- |
| Each node reads the backup as it founds its store, as etcd does | Every machine needs the files, and each of the three stores needs a loader. Not built. |
| Regions join under new ids, and are then renumbered | A host keeps its id in its links, guests and assignment, so every node would have to restart. Not built. |
| Rewrite the ids in the rows | They are in headers, keys, receipts and minted keys that clients hold. Not possible. |
| **Regions wait with no id, and any host writes the rows through the store's port** | Built. The stores gain one request, a fence that skips epochs. The founding settings stay as they were. |

1. A region of a cluster with `former_regions` puts itself in the topology's `waiting` list, and is ready. No shard is assigned.
2. The command names the backup in the topology. From then on no other is taken.
3. Each part of a shard is one fence and one commit of whole rows. That needs no session, and may be repeated by a rival command. Once an owner has fenced the shard, the store declines it.
4. One change of the topology gives the waiting regions the backup's ids, and leaps to its version. It begins a round of [the directory's check](directory-check.md), so the shards give their names.

A restore actor by actor lets the waiting regions join under new ids in the change that begins it, and is otherwise as it was.

## What is not as it was

| | why |
| --- | --- |
| Epochs skip 16,384 | As after a promotion: the old cluster has used the next ones in tickets. |
| Every region has a new token | Otherwise a later backup of the old cluster would pass for one of the new. The one that it started on is known by its id, and counts as its own. |
| The witnesses' marks are dropped | They name the old nodes, and say nothing of the new disks. |
| Standbys begin anew, and promoted regions are at home | The old guest stores are gone. The restore counts as one promotion, so that the count never falls and the floor rises. |

## Fewer regions than before

One region cannot have two ids. To rename a region was rejected, since incarnations and placement go by names. So such a restore goes actor by actor, from the same files.
That is exact for trades and letters, and leaves running tasks stuck. It is refused only if the backup has such a task.

Stopped disks are no cut either, even all of a cluster's: their groups may be of different ages.

## No ranking of backups

A restore used to work out which of two backups was the later, from sums of versions and generations, and to look for signs of two histories. After a store has gone back
unnoticed, the later backup holds just what an earlier one could, so no such rule is right. Dates were rejected before, since clocks are wrong. Now the operator says, with `--newer`, and the dates decide only whether he is asked again.
