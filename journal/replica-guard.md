# The guard for a returning replica, and elections

## The problem

Raft assumes that a disk remembers. Let a leader confirm entries with one follower while the other
lags; stop the leader; bring the first follower back with an old or empty disk. The two followers
elect a leader that lacks the entries. `ReturningReplicaTest` shows that loss with the guard off, for
both kinds of disk, and none with it on.

A replica cannot tell that its disk is old, so **every** start assumes that it is.

## The rule

1. **Ask.** The replica accepts nothing until it has the standing of the others: term, end of log,
   members, and whether they lead. It takes the members from the best log, since its own disk and its
   configuration may both be out of date.
2. **Adopt** the highest term, and count its vote in that term as spent. The end of the best log is
   its *mark*.
3. **Catch up.** It accepts entries, but votes only once its log reaches the mark, and answers only
   once it has applied that log.
4. If every member has answered and none leads, it may vote for a log that reaches the mark.
5. A member that never answers is waited for until an operator declares it gone. That word lapses
   after a minute, so that it cannot weaken the guard for good.

The best log may be on a node that is no member, such as a leader that has just removed itself. Nobody could catch up from it, so with no leader
the mark is the best log among the members. That is safe if their log names the same members, because every entry since that change is committed on a
majority of them. If it does not, they have lost entries, and the replica waits for an operator. [The store's seeds](store-simulator.md) found this.

The members may still need that node's vote, since their logs list the former members too. So a replica whose log ends the change that removes it votes for any log that has
the step before, which is committed. Such a candidate also needs a majority of the new members, and they hold all that was committed since. Our first try halted the voter:
JRaft applies the whole of a log that lists one member, even another node, and the new leader then overwrote its end. So a replica drops such an unapplied list when it opens.
That was not enough, because JRaft does the same with a joint list whose new half is one member. So a replica that leaves its group to one other node votes for no shorter log.
If that node canvasses without the last step, the replica reopens, which drops the step, and stands itself.

A replica that has neither caught up nor found a leader goes on asking, and a later verdict may lower its mark. Only the first verdict sets its term, though.
So if a later one goes past a loss, the replica reopens. Otherwise the group would give up entries without the jump in its terms that keeps its epochs from being granted again.

### A node that the group has left

Two disks from before a change of members ask the node that left, and not the one that came. If it opened an empty replica for them, all the members that
they know would have answered, and they would serve the old state. At first it ignored them for 30 s, which only made the loss rarer. It cannot ignore them
for good, since its own disk may be the old one.

The logs can settle it. Each plan names an entry that was committed under its members, and every node keeps that in its `layout` file. A node with no replica
answers the guard with that entry and those members, as a replica that has left would. So the old disks wait for the true members, and if those are declared
gone, for an operator to accept the loss. The node takes a replica only when it is called by a log that reaches the entry.
A replica that is merely closed, as when its node is stopping, stays silent: the node may have joined since the last plan that it saw.

### A loss that gives up a change of members

A laggard's log may be from before a move, and name members of whom all the rest are empty or declared gone. Its answer alone then completes a round, and the member that came is left
out, free to elect another leader ([store seed 21047501](bugs.md)). So a verdict that goes past a loss also waits for every neighbour that says it has a replica, and for every node
that showed a longer log in an earlier round. We first waited for every node that *may* hold the group, as a lone disk does. Then 105 of 1,500 store seeds failed. Those that we read waited for dead nodes
that nobody had declared gone. So a newcomer that is out of reach throughout is still missed.

### Why the leader's word is not enough

That was our first idea, and it would have let a replica rejoin while a third member is down. But the
leader may have been deposed with the very vote that the replica has forgotten. It must hear from
someone in every majority that it may have been part of: with three members, **both** others. So a
group of three with one member dead and another restarted stops until the first returns or is
declared gone, unless the restarted one has [a record of its last run](last-run.md).

With four or more members, a set that meets every majority will do, on two more conditions:

- It includes the leader of the highest term, whose log covers an acknowledgement still in flight.
- The questions left at least 15 s after the restart. A forgotten vote may still be on its way to
  winning an election that none of those asked has heard of, and no candidate counts a vote later than
  that. This trusts the rate of monotonic clocks, and only after a disk was rolled back.

A verdict takes two rounds. In one, a leader could commit and resign between two answers, or a member [restart and forget who asked](bugs/S4-two-nodes-at-one-address.md).

### A leader that remembers too much

We expected JRaft's leader to be stuck with a match index above a rolled-back follower's log. It keeps
only a next index, which a failed heartbeat winds back, so nothing was needed; a test holds it to that.
Its choice of a successor does rest on old acknowledgements, so we ask the members afresh instead.

### First start or wiped disk

They look the same. At first a group was founded whenever every founder answered that it was empty, and a founder that came back
alone founded a second group. Now only the disks that an operator's command named may found it, and any other empty disk counts as
one that has forgotten. See [identity.md](identity.md).

## Damage

| what is damaged | what happens |
| --- | --- |
| the ballot | the term is learned anyway |
| the machine | it is rebuilt from the snapshot and the log |
| the log | it is cut at the damage, which makes it an old disk |
| the snapshot | it is [mended from parity](disks.md), or else everything is copied afresh |
| nothing, but a write failed | the replica closes, and reopens each second |

What is cut out is kept under `damaged/` until the replica has caught up, with how far the log had
gone. If the damaged and the empty are a majority, and no log reaches that far, nobody is elected.
The replicas then mend their logs from each other's remains, which works unless the same
entry is damaged everywhere. Only an operator can accept the loss.
The same holds if they are exactly half and the others have restarted, since a sound disk of two may be from before the group grew.

Mending first ran before the listening above. A founder that had discarded its one-member past
salvaged it again, over and over.

### An old disk beside a damaged one

Two sound disks of three used to settle it. But an old copy looks sound, and if the third member lagged, only the damaged disk shows that entries are missing.

| what the sound disks must reach | why not, or why |
| --- | --- |
| The end of the damaged log | A leader's log is often ahead of the others when the power fails. One damaged disk would then need an operator, and in a cluster of several regions a restore. |
| **A commit index in each batch of the log** | Added later. The first frame of a batch names the last entry applied, for 16 bytes and no further write. It is the freshest, but is lost when the whole log is. |
| **A commit mark in a file of its own** | Chosen first, and kept for a log of which nothing is left. `CommitMark` is the last entry applied, fsynced about once a second and away from the path of a write. |

The mark at first counted only what the machine was given. That left out the entry with which a leader begins its term, a change of members, and an installed snapshot,
however long ago they were committed. Store seed 14063116 found the first of these. The file now counts all three; the batches still name only what the machine was given.

The mark never asks for an operator needlessly: a committed entry that no member has is lost for certain, unless it can be salvaged or a newer disk is put back.
The guard hears the newer of the file and the batches that damage has set aside. What remains is the entries that the disk had not yet applied when it wrote its last sound batch.
If no batch is left, it is about a second's worth, or more if the file is damaged too. We did not measure what the 16 bytes cost.

### A newer disk after a loss that nobody noticed

If a group has gone on from old disks, and a newer one is put back, that one has applied entries at indexes where the leader has others. So `RaftRpcServer` compares each append and each offered
snapshot with the last entry that the disk shows to be applied, in its snapshot, its commit mark or its machine. Terms never fall along a log, so two positions are enough to
show a contradiction. A deposed leader proves nothing, and is not compared. Two positions show nothing if the group has used a term again, or if the leader's log begins after the disk's end.
So a leader also sends [the terms of its log](bugs/S8-a-newer-disk-is-put-back.md), each with a random id. The guard [compares them too](bugs/O42-a-disk-of-a-later-term-takes-the-group-back.md), before it trusts the furthest log.

The replica's whole folder then moves to `GROUP.kept/` in one rename, and the replica begins empty. We did not use `damaged/`, because that is deleted once the replica has caught up, and is salvaged from until then.
One false alarm is possible, and costs a copy: a crash after the machine has saved an entry, and before the log has dropped the one that it replaces.

### Two disks from before a third member

A group grows by one member at a time, so for a moment it has two. Two copies from that moment agree with each other and name nobody else. So restarted
replicas that name fewer than three members ask every node onto which the group may have grown, as a lone one already did. They need not if one of them has kept running.
A full group now [asks the listed nodes too](bugs/S5-old-disks-and-a-move.md). Members also [know an old disk by what they saw it hold](bugs/S7-old-disk-beside-a-bad-one.md),
and [heed only one replica at each address](bugs/S4-two-nodes-at-one-address.md).

## Elections

JRaft holds elections, but its timers no longer start them. Its pre-vote refuses until a full timeout
has passed even when the leader's connection has broken, and its candidate gives up before a slow disk
has saved a vote. Our pre-vote uses the guard's question. A member that is saving a vote supports
nobody, so a slow election finishes instead of being restarted.

Barriers are ours too. JRaft's ReadIndex counts only the new members during a change, and they need
not overlap the majority of old members that has elected another leader.

The longest time with no confirmed write, in `ReplicaFaultsIT` (cold JVMs, all its tests at once,
a load average of 60 on 32 cores):

| the leader is | ms |
| --- | --- |
| killed | 405, 110, 68 |
| paused | 598, 568, 666 |
| stopped gracefully | 28, 67, 89 |
| given a slow disk | 111 |

With every fsync taking 0.3 to 3 s there was no election in 8 s. Killing the leader then gave a new
one after 7.2 s and 7.0 s in one term, and after 11.7 s in three. We did not find out why that run
needed more than one attempt.

**A fixed 400 ms timeout was wrong.** At a load average of 125 on 32 cores, groups with no fault went
through term after term. Three things changed. The worst recent delay of a turn or a heartbeat now
stretches the timeout, to at most double, and fades with a half-life of 5 s. The leader's loop stands in
for a late heartbeat. And a leader hands over for a slow disk only after 2 s of unbroken slow fsyncs:
before, one slow fsync followed by idleness was enough.

That has a price. Before it, a paused leader cost 471 to 625 ms. With a stretch of up to 1 s it cost
1.1 to 1.2 s at a load average of 97, which is why the stretch stops at double.

Two more causes showed up in the same runs. A member backed two candidates at once, and the second
deposed the first; support is now a promise for half a timeout. And a 63 MiB entry ended its leader's
term, most likely by holding up the heartbeats behind it; a leader now warns of any entry over 2 MiB,
and followers allow for it.

## Not done

A group that has lost a **majority** for good cannot be revived by an operator's word.
