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

## Spreading, and giving way

In [the whole peak](where-time-goes.md), Virginia was the nearest region to both Frankfurt and Oregon. Its guests filled its disks, and its own replicas failed with them.

**A region counts as 40 ms further for each other copy that it holds.** Every region weighs that by itself, in its first minute and whenever it must choose again. Each move lowers one sum that all share, so they come to rest.
The best assignment of all would need every pair's distance in one place. Regions have only their own.

It was 120 ms at first, which gave each of the peak's regions one standby. But Oregon's was then 150 ms away, where it had been 70, and its marked updates and effects abroad waited that much longer.
Even with [early messages](early-messages.md), a payout between Oregon and Sydney would by arithmetic take 390 ms of the 366 that the peak allows. So Virginia holds two again, and needs the disk for them.

**A guest gives way** while its node has less free disk than a reserve for the node's own store. The node says so to the members of each group that it holds, and their leaders refuse rows, as if they were away.

| design | why not |
| --- | --- |
| Close the guest on that node | It could not be promoted, nor free anything. |
| The follower refuses what its leader sends | The leader would keep its log for it, and then send it a whole snapshot. Two such followers would hold up a seal. |
| A reserve that is a share of the disk | A laptop with a tenth of its disk free would have no standbys. |
| Give up the standby, and delete it | It may be the last copy. |

**A holder says how much room it has,** with each answer ([T9001](bugs/T9001-verdicts-stop-while-standby-and-spare-lack-disk.md)).

| its disks are | when | the region |
| --- | --- | --- |
| short | it gives way | counts it as silent, so every rule for a holder that is away applies. A standby is succeeded after 10 s, and not ten minutes. |
| tight | a third full, or with large disks half | moves a standby that shares them to a region that holds no copy, at any distance. It starts no copy anywhere else. |

Those moves now go [by each region's bytes](bugs/N17-standbys-were-placed-by-count.md), and by the count of copies only until that is known.
A standby is chosen while all disks are empty, so room at that time says nothing. A rule by the rate of growth would move sooner, but logs swing by gigabytes. A fresh spare in place of a full one must be sent all that filled the first.
Within a region, a guest store counts the replicas of the holder and of the guests named before it, and leaves a node that is short for one that is ample, before it evens anything out.
A follower copies its leader's files only while the disk has room for all of its data again, and otherwise applies its own log.

### Where a guest store begins

In [the fourth run](where-time-goes.md#the-fourth-run) all twelve groups of a guest began on three of twelve nodes, since a guest's founders were the members of its holder's group 0. They did spread, but tidying moves one replica at a time.
That took 20 s each under load, and 27 were to move. After six minutes 18 had, and one of the three had run short of disk.

The holder's planner now lists its running nodes in each layout, with their zones and whether they have room. A guest is founded on group 0's members and on as many others as give each node one replica (`GuestFounders`).

| design | why not |
| --- | --- |
| Move many replicas at once | The three nodes would still be sent everything first, and would then send it all again. |
| Found one group, and the rest as a store that grows | A group that is open but not yet founded would be a new state for promotions and backups. |
| Choose all founders freely | Two nodes that knew of different others could found two stores. So a member of group 0 is a founder even if it lacks room, and its replicas then move away. |

A founding waits for every founder, and one that has stopped is dropped from the list after 3 s. A node that starts later is given replicas by tidying, as before.
With two regions of nine nodes and six groups, all started together, each node began with two replicas of the guest, and none moved.

## A cut by one number

A first version of the standby's rules was written for one Lamport stamp in place of a vector, with a note in the log of how far the standby had come. It was dropped before it ever ran, for [the vector](standby.md#one-cut-through-all-groups).
The note went too: a leader tells its followers each second how much log to keep, and a node that has not been told keeps all that it may.

## A deposed leader

It finds the standby ahead of its own log, just as a store that has gone back does, and that verdict stops the region. So the verdict passes a read barrier first.

## What it costs

These are from before [only one replica folded](late-folding.md).

`peak.toml` at 0.1 on 32 quiet cores, with a tenth of its actors, no faults, 55 s of warm-up, 30 s measured and `--untrained`. The runs took turns, without and with `--set standby.at_founding=true`.

| standbys | µs of CPU a call | on time, in each 5 s | windows missed |
| --- | --- | --- | --- |
| off | 95.5, 96.7 | 99.86 to 99.95% | 0, 0 |
| on | 130.2, 120.5 | 99.65 to 99.90% | 5, 5 |

That is 36% and 25% more, against a budget of a quarter, so standbys were off by default [at first](bugs/KN1-standbys-are-off-by-default-so-a-destroyed.md). No answer was wrong. Which windows were missed was not recorded, and shipping was not measured apart from the gate.

**The first version cost 64% more** (145 and 238 µs, one run each, for two regions and 12,000 calls a second on four busy cores). Two things were changed after that, and neither was timed alone.

- It was thought that a standby of one group holds no entry back. It held every one, since an entry's needs name its own group beyond what the leader has heard to be stored. Finding held entries by a scan
  was 683 of the 928 samples of the threads that apply. Now the span's own end counts as stored, and a held entry is found by its key.
- In that run a region with a hundredth of the calls cost its standby's loops 0.06 cores, and the busy one 0.08. So the cost is in the rounds, and not in the bytes. Spans now leave 40 ms apart, where it was 10 or a little more.

A longer gap is the next thing to try. It adds to every effect abroad.

## On real processes

`./tern promises destroyed` ran eleven times, and `spared` twice, on three regions that shared four busy cores. No promise was broken. In the last eight runs, on the final code, the command had ended 14 to 19 s after the kill.
Each lost 0 to 6 ordinary updates, the oldest confirmed 26 ms before the kill, and no marked one. The first five lost none, since too few local updates were under way, so the scenario was given more.

Once, a region of two groups was filled under writes while a leader of its own and a node of its holder were killed. It was then cut off for 40 s, wiped, and promoted by two commands at once, after one that was interrupted.
The export of its actors, which had taken 94,000 updates of 6 kB, was the same before and after. With five regions, one was promoted by its lease while it still ran, and then a second was destroyed and promoted.
