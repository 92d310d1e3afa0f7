# Cold starts

## The problem

A store that has gone back in time is found out by [the marks that its shards left elsewhere](witnesses.md). Hosts used to guess from their own restarts when to ask for those. The guess was wrong both ways:

- Every failover asked every other region, though the store had not stirred.
- A host that had been dropped might vouch for a store that lacked a handover ([S71](bugs/S71-a-host-dropped-for-a-moment.md), [S110](bugs/S110-most-hosts-without-the-store.md)). So no actor left a region for 2.2 s after it lost a node. That was the longest wait in every failover.
- Two nodes that restarted in turn looked like a power cut ([S190](bugs/S190-two-nodes-restart-in-turn.md)).

The store need not guess. A disk goes back only while its process is stopped, and [the guard](replica-guard.md) already asks who has kept running.

## The rule

1. A replica is **cold** when it starts. Its guard makes it **warm** if every majority has a member that answered as caught up and warm. Every message says which its sender is.
2. A candidate that is given a cold member's vote is cold too.
3. A cold leader serves nothing until it has applied an entry with a random id. That ends every epoch, and makes the leader warm. A follower is warm once its leader is.
4. A cold member resumes one term above any warm one. That deposes a leader which has kept running, and which the others may have replaced before they went back.
5. A fence returns the id. A shard stores the id under which it was last trusted, and which regions had answered by then. If the id is the same, it opens at once.

A warm member holds all that it ever acknowledged. So a leader that only warm members elected has every committed entry, by Raft's own argument, and any other says so in the log.

| option | why not |
| --- | --- |
| A cold member refuses appends until the leader promises the entry | The first design. It needs a question and an answer with a nonce, and a sitting leader must fail what it has pending. A higher term does all that with Raft's own rules. |
| Cold by the guard's answers alone | A member that is admitted cold counts as caught up. Two could then restart in turn before the entry is logged, and each be told by the other that nothing had happened. |
| A term higher whenever any member has been admitted | Tried. After a power cut the last member deposed the leader that the first two had just elected. A leader that is still cold has served nothing, and may stay. |
| Ending an epoch by raising it | The raised number may have been granted in the history that was lost, and its holder would pass checks. An epoch is marked as ended instead. |
| Storing the trusted id in a batch with a mark | A try with old disks would leave marks abroad that the newest disks lack, and stop those too. The batch has none. |
| Letting hosts that ran on vouch after a cold start, as before | That is what needed the 2.2 s. The price: a group whose replicas restart under running hosts now waits for the other regions. |
| Counting every region as asked in a warm epoch | A region that an operator's word passed over would be told a later mark, and lose the one that shows the gap. |

An operator's word is given for an id, and a founder's [for shards that have never been trusted](bugs/S220-a-new-region-waited-for-an-absent-one.md). So they never lapse, and never cover a later cold start.

To end every epoch has a price under hosts that ran on. The tentative updates that they took while the group was away were rejected as lost, until [a host kept them for its next epoch](bugs/KN24-a-tentative-update-is-rejected-as-lost-after.md).
And an idle host [finds out late](bugs/S221-an-idle-host-learns-late-of-a-cold-start.md).

A database knows of no cold starts, so beside PostgreSQL the hosts vouch as before. The 2.2 s went there too. A commit counts only once most of the shard's witnesses have synced its mark, so a sleeper's word does harm only if those disks go back as well, within 2 s.

Two stalls of a directory that gives way to the true one showed only when the new entry shifted the timings of `OldDirectoryTest`. An emptied replica kept a sighting from the second group, and waited for that entry for ever. And it could be the only link between the two groups, without knowing of the spread.
We first blamed the sighted member's term, which changed nothing. A replica now sights nobody until it has caught up, and an emptied one asks abroad.

## All regions but one

The region that is silent after a restart may have been handed an actor ([S74](bugs/S74-a-restart-waits-for-every-region.md)). So with four regions or more a handover waits until one more region has saved its mark, and a restart waits for all but one.

The regions may change, and the old disks know only the old ones. So each shard stores the regions that it has made this promise to, its **quorum**:

- It does without one only if its quorum is the regions of the present topology.
- When those change, it stores the new quorum in a batch with a mark. Until two of the old quorum have saved that mark, a handover needs two of each. One will do if a member of it is gone, since that one is then the silent one.
- One of those who answer must be trusted itself. Otherwise three regions of four that were declared lost could come back and answer each other. So if all regions restart while one is down, they wait for it.

One region that was declared lost gets no answer from those that know it. `tern lose` sees to it that two do, which leaves it one short.

With three regions the same rule would stop all moves while one is down, so there the wait stays.

## What it gains and costs

Two regions of three nodes, on three cores of a busy machine. One region's actors took 50 updates a second through a node that stayed up, and ten a second were each moved to the other region. One other node was killed or paused, three times each.
The table has the longest wait of each run, in ms, with retries. Each build ran once.

| fault | calls | `5bddda89` | with cold starts |
| --- | --- | --- | --- |
| none | own actors | 34 | 18 |
| | moves | 146 | 171 |
| kill | own actors | 234, 135, 165 | 197, 87, 76 |
| | moves | 2,743, 2,824, 2,829 | 756, 749, 115 |
| pause | own actors | 774, 855, 827 | 786, 741, 691 |
| | moves | 3,473, 3,590, 3,596 | 1,395, 1,434, 1,387 |

The region's own calls gain about a round trip to the other region, from not asking it. Moves gain 2 s, from the end of the hold. The two were not measured apart. By reading, what is left of a move's wait is the 840 ms in which a pause is noticed, and the 600 ms after which a pull is repeated.

With five regions of one node, the median move from Virginia to Oregon took 209 ms in place of 107. A region that lost power while another was down confirmed within 1 s of being ready, where it had waited for an operator.

A region that reaches only the receiver, as on the small side of a cut of two from three, moves no actor to it.
