# Where a shard is hosted, beside its group

## The problem

[At full size](where-time-goes.md) a commit took 9 to 11 ms from its leader's own node and 12 to 15 from another, and each machine on its path may stall it.
A loop sends one commit a beat to each group in which it has a shard. We call each such pair a stream. Those rounds are a quarter of a host's CPU.

## The options

These counts are reasoned, for nine nodes of three loops, with 430 commits a second in a stream and 500 rounds in a group. A round is four messages and three syncs.

| design | messages a second | syncs a second | legs of a commit | other machines that it needs | verdict |
| --- | --- | --- | --- | --- | --- |
| Three groups, hosted anywhere | 26,600 | 4,500 | 4, or 2 for a ninth | mostly 2 | As it was, if addresses go zone by zone. |
| **Three groups, hosted on their replicas' nodes** | 21,500 | 4,500 | 4, or 2 for a third | 1, since the host's own replica makes the majority | Kept. |
| Three groups, hosted on their leaders' nodes | 6,000 | 4,500 | 2 | 1 | Three nodes would do the work of nine, and one failure would make a third of the region cold. |
| Nine groups, each node leading and hosting one | 18,000 | 13,500 | 2 | 1 | [Built later](#a-group-for-each-node). |

`store.groups` can equal the number of nodes today. Each node then comes to lead a group and to host one group's shards, but nothing makes those the same group.
We ran that on three nodes at 10,000 calls a second, once each, and counted for 15 s. The bytes include those of the bench's control.

| groups | commits a second | socket writes a second | wake-ups of the logs a second | MB/s written | on time |
| --- | --- | --- | --- | --- | --- |
| 1 | 645 | 4,040 | 3,150 | 52 | 99.0 to 99.6% |
| 3 | 599 | 5,600 | 8,150 | 121 | 95.5 to 98.4% |

To align them would save two messages a commit, which is 1,200 of those writes, and no sync. Every standby would have three times the groups too, and a slow machine's leadership and shards would have to move together.
So it buys 3 ms for two commits in three, with three times the syncs. The advice stays a group for every three nodes.

## What changed

- **The first layout takes the zones in turn,** as the store's founders do. It went by address, which met the replicas only if addresses alternated between zones. They did in the full-size run, so that would gain nothing.
  With a subnet for each zone, a third of the shards were on a replica's node, and now all are, if the zones are equal and every node has both roles. A region that exists keeps its layout.
- **A move by choice pays for a new stream.** Clearing a loop for a hot shard left 29 streams on 27 loops in `BalanceTest`, and now leaves 27.

## A group for each node

[On separate machines](commit-hops.md) the round trip to the leader is 2.7 ms of every call, and one more machine that can stall it. So the last option now works, for a region that is founded with that many groups.

- **Leadership follows the shards,** since it moves without making anything cold. A host tells its own node each second that it hosts two thirds of a group that is in use, and the planner has that member lead.
  The coordinator need know nothing of leaders. With a group for three nodes, nobody hosts that much, and nothing changes.
- **The first layout asks the store where the replicas are,** in place of taking the zones in turn, which met them only with a group for three nodes.
- **A slow node leads while it hosts.** Its shards go to its group's other members first.

Six real nodes with six groups each led the group that it hosted within 15 s, and kept every promise through a kill and a power cut.

## Still missed

- A failover shares a node's shards among up to 18 loops of any group, since calls wait for the heir with most to load. The new streams last until the shards go home.
- Shards do not follow a replica that moves, and nodes that are added later are not matched with theirs.
