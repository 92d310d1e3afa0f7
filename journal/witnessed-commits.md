# A commit waits for its witnesses

## The problem

A host told [its region's witnesses](witnesses.md) of a commit within 0.3 s, after it had answered. If it died in that time, and most of the group's disks went back, the region served the older state though other hosts ran on ([K7](bugs/K7-disks-that-go-back-together.md)).

## The rule

This was the first form, and is still what a commit falls back on. Most now [send their batches ahead](#batches-sent-ahead).

1. Once the store has a commit, its host sends the marks to one of the group's witnesses that shares a node neither with it nor with a replica: the one that last answered first. The gate opens at an answer. All such witnesses are told once it is overdue, and in one round of 31. They keep the marks in memory.
2. A fence check does the same for a shard whose last owner's batch may never have been witnessed. So only an epoch's first read waits.
3. If there is no such witness, as in a region of three nodes, nothing waits. The commit's replication tells the replicas' nodes.
4. After a cold start a shard waits up to a second for all its witnesses, and not only for most. Those that answer first may be the ones that restarted.
5. Each founding group of the store has five witnesses of its own, which [the groups that grow from it share](bugs/F3-a-witness-crowded-out-journals.md). So in a store that has not grown, a witness hears no more commits than a leader does. With five nodes or fewer they are the same.

## Why marks alone cannot overlap the replication

We meant to send the marks as the commit leaves. Take two runs, in both of which the witnesses have them, and the host and a second node then lose power.
In one the commit had not reached a disk. In the other it was confirmed, and the two disks go back. The witnesses and the disks are the same in both. The first is a crash, and must serve, so the second serves.
So what a witness is told must come after the syncs of two disks, and the answer after that. `WitnessedCommitTest.aCommitThatNeverReachedTheStoreStopsNothing` is the first run.

Nor would a wait add anything under rule 3. Two bad disks stop two of the replicas' nodes, and a commit must not wait for the third.

| option | why not |
| --- | --- |
| Tell the witnesses with the commit | Above. It would stop sound regions. |
| Send them the commit's rows too, so that one in doubt can be applied again | It overlaps, and would even save the update. But it triples what a host sends, and a replay would have to agree with standbys and cuts. Built later; see below. |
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

## Batches sent ahead

On separate machines a round trip within a region takes 2.7 ms, and 6 on a fifth of them, so this wait was [a quarter of an update's hops](commit-hops.md).
The proof above says that nobody can tell the two runs apart. It does not say that anybody must: **to apply the commit is right in both.**

1. As a commit leaves, its host sends one witness each batch that has a mark, with the mark before it, and the latest mark that the store has confirmed.
2. The witness says whether it holds an unbroken line of batches from the mark that it remembers. If so, any store either lacks that mark, and is found out, or can be given the rest.
   It lets a batch go once it remembers its mark, or hears of a later epoch.
3. Whatever it has not vouched for when the store answers waits as before. So do an epoch's first batch, since a store may lose the very fence, and a commit of over 256 KiB.
4. A cold start keeps each shard's sequence, with `Store.ENDED` added. The next owner's fence leaves such an epoch as it is, and says so.
5. That owner asks all the group's witnesses, for up to two seconds. It reads the store's last mark, commits the batches that follow it, numbered on from there, and fences.

| option | why not |
| --- | --- |
| The new owner writes the rows in its own epoch | A batch that the store had refused as stale could come back days later, after an epoch that only read had said that a trade was off. Every epoch would have to write before it serves. In the store, any fence ends the chance for good. |
| The store compares the row of the last mark as it applies | A standby that is being filled may lack that row, and would part from its region. It has every shard's state. |
| The witness as a member of the group with no disk, which repeats the leader's last appends to a replica that restarts | It needs one message for a round, and not one for each loop. But it lies in the guard, and a store would have to know its witnesses before any group serves. Not built. |
| Each replica tells the witness after its sync | It saves one hop of the two, and a stale batch would pass for a lost one. Not built. |
| Go on once all three replicas have synced | Three old disks and a dead host would then be missed, which is the case that the wait is for. |
| Send the batches to two witnesses | It doubles the messages. One has the whole of the commit's time, and the others are told if it is overdue. |

A witness that is new to a shard lacks the batches in flight, so the next two or three commits wait as before. A host therefore keeps its witness until another is a quarter and 0.5 ms quicker (`WitnessSpeeds`).

Each committed byte is sent once more, and a witness holds it for up to 0.3 s. The messages are as many as before. After a cold start each shard is fenced twice, and each host asks each witness.
At first each shard asked by itself, ten times a second. One seed of 700 then buried a link to a silent witness for a minute.

**What it narrows.** A witness that is silent for those seconds, and answers later, is too late to give its batches back. It [stops the region](bugs/N3-a-late-witness-said-nothing.md) if the host had told it that the store had them, as a host does within 10 ms.
If the host died first, the witness can only report that they may be lost.

**A backup could be torn, and say that it was whole.** If a store went back between the roll call and the cut, the view lacked a confirmed batch, and the closing check found the store mended and trusted.
The roll call makes every shard take its late batches. So it now first notes the store's cold starts, and a cut that is pinned with any others is begun again (`LateBatchBackupTest`). A review found this, and no seed had.

**How it was proved.** `WitnessedCommitTest` has a case for each rule, and the contract of stores has one for rule 4. A third of the `rollbacks` seeds now go back by the last commits alone, and one in ten has a batch applied late.
One mistake was found by reading: a replica that replayed an older release's cold start would have kept the sequence that its neighbour had dropped, and the two would have answered a fence differently.
