# A commit waits for its witnesses

## The problem

A host told [its region's witnesses](witnesses.md) of a commit within 0.3 s, after it had answered. If it died in that time, and most of the group's disks went back, the region served the older state though other hosts ran on ([K7](bugs/K7-disks-that-go-back-together.md)).

## The rule

1. Once the store has a commit, its host sends the marks to one of the group's witnesses that shares a node neither with it nor with a replica: the one that last answered first. The gate opens at an answer. All such witnesses are told once it is overdue, and in one round of 31. They keep the marks in memory.
2. A fence check does the same for a shard whose last owner's batch may never have been witnessed. So only an epoch's first read waits.
3. If there is no such witness, as in a region of three nodes, nothing waits. The commit's replication tells the replicas' nodes.
4. After a cold start a shard waits up to a second for all its witnesses, and not only for most. Those that answer first may be the ones that restarted.
5. Each store group has five witnesses of its own, so a witness hears no more commits than a leader does. With five nodes or fewer they are the same.

## Why the wait cannot overlap the replication

We meant to send the marks as the commit leaves. Take two runs, in both of which the witnesses have them, and the host and a second node then lose power.
In one the commit had not reached a disk. In the other it was confirmed, and the two disks go back. The witnesses and the disks are the same in both. The first is a crash, and must serve, so the second serves.
So what a witness is told must come after the syncs of two disks, and the answer after that. `WitnessedCommitTest.aCommitThatNeverReachedTheStoreStopsNothing` is the first run.

Nor would a wait add anything under rule 3. Two bad disks stop two of the replicas' nodes, and a commit must not wait for the third.

| option | why not |
| --- | --- |
| Tell the witnesses with the commit | Above. It would stop sound regions. |
| Send them the commit's rows too, so that one in doubt can be applied again | It overlaps, and would even save the update. But it triples what a host sends, and a replay would have to agree with standbys and cuts. Not built. |
| Each replica tells the witnesses after its sync, and they answer the host | It adds no hop, but needs 20 messages for a round, and the store would have to know the hosts. Not built. |
| Tell them as the answer leaves, and do not wait | It leaves a loss when the host's last packets die with it. |
| Wait for most of the five, as PostgreSQL's commits do | Built first. It took twice the messages, and promised less: most of five can be the host and the two nodes whose disks go back. |
| Wait for all | Any pause of one node would hold up every commit. |
| Go on without them after a while | A host that is cut off from its neighbours is just where a loss would be missed. |
| The first try's way: the rounds that [PostgreSQL's commits](bugs/K8-postgres-goes-back.md) use | They visit each witness's record in each shard twice, and send about 60 bytes for a shard each way. These send 13, and the answer names none. |

## How it was proved

- A replaced host that is cut off from its witnesses confirms nothing, so the two old ambushes no longer showed a missing fence. They now run under rule 3, as three real nodes do, and catch their bugs in the first seed as before.
- Two new ones strand the host with three of its five witnesses, in a region of nine. They catch the same bugs in the first seed. We first stranded two nodes of three, but a majority elects a coordinator, and the host is never replaced.
- Ordinary seeds run under rule 3 if their number is even. The `rollbacks` seeds excuse no confirmed update while a host runs on, and one in eight has five to seven nodes a region.
- Longer runs of those seeds also found [S3110](bugs/S3110-a-shard-that-only-read-missed-an-old-database.md), which is PostgreSQL's. Since its fix, 1,600 have passed.
- Three planted bugs, `K7-*`, are caught.

One mistake was found by reading. A witness can now hold a mark that its shard has not yet confirmed, and the shard would have taken that for proof of an old store.

## What it costs

A commit takes one round trip within the region longer, and 2.2 messages on nine nodes, as counted in the simulator. A region of three nodes pays nothing.

Only the first design, which sent eight messages on five nodes, was timed against none on real processes. Five nodes took 15,000 calls a second in 1,000 commits, on four busy cores, once with it and once without.
A commit took 6.6 ms against 5.1, and a call 92 µs of CPU against 82. That is about 20 µs a message, which is why there are now so few.
The present design kept the bench's safety rules on five nodes, through a power cut. That machine was too busy to time it, but a profile showed 1.3% of all CPU in looking up the witnesses for each commit, so they are now remembered.

While all such witnesses are silent, commits wait until they are dropped, which takes under a second. In a region of four or five nodes, some hosts have only one.
