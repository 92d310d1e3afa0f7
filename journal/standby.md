# The standby's protocol

## The problem

A destroyed region went back to its last backup. In a trial it lost 222 of 301 confirmed updates, and 79 that other regions had accepted, and gold was no longer conserved.
To commit everything in two regions costs each update 70 ms or more. The aim was local speed for play, no loss for purchases, and an economy that stays whole.

So the log is shipped behind the commits, and **nothing leaves the region before its cause is shipped.** A promotion is then the same region restarting on other machines, with a shorter log.
The other regions cannot tell that from a power cut, which every protocol already bears. There is no work for each actor.

## One cut through all groups

Ana in group 0 gives to Bo in group 1. If only group 1's entry is shipped, a promotion doubles the gold. These were weighed, and only the last was built.

| design | why not |
| --- | --- |
| Hold local letters and tasks at the gate too | A task of ten local payouts would take 100 ms more for each step. |
| A barrier between the leaders, every 10 ms | Messages carry nothing, but each cut holds back the answers to commits, and one slow leader slows all groups. |
| One Lamport stamp in place of a vector | The cut is the least stamp of all groups. So idle groups need entries that say nothing, and each output waits for a second shipment. |
| Each entry names its direct needs, and leaders tell each other what is safe | It needs a protocol between leaders, and a fixpoint at the promotion. |
| **Each group keeps a vector clock, and answers with it** | It costs a few bytes for each group in a commit, and one row. |

A group merges each commit's needs into its vector, sets its own position, and answers with the result. A host merges those answers, and sends the sum as its next commit's needs.

**Every such vector V is a consistent cut.** Take an entry x of group g at or below V[g]. That number came from an answer of g, which covered x's needs, and vectors are only merged whole. So V covers x's needs.

So one comparison does all three jobs:

- The gate lets an output go once `stored` covers what its host had seen.
- A standby applies its next entry once `stored` covers that entry's needs.
- A promotion does the same with the sealed ends for `stored`. If an entry passes, so does all that it needs. The ends never change, so a repeat finds the same cut.

**Which messages carry needs.** Only those by which one actor acts on another in the region: letters, tasks, trades, their answers and releases, and the tentative updates that a neighbour holds.
A host has a second `Caller` for them, on a network that wraps each message, and its tickets are odd. So no message changed its form, and clients' calls carry nothing.
A first guess was that a region of one group needs none. It does: a letter for abroad leaves through the host of its receiver's shard, whose gate must know of the sender's commit.

**The gate is the host's, not the shard's.** It waits for all that the host has seen, which is at most a few milliseconds more than the shard needs. So the commit path knows nothing of it.
The price is that a group with an unshipped entry and no leader stalls the whole host's effects abroad.

## The spare needs no consent

The first design had the directory name the spare after 2 s of silence, and then release it. Instead **every promotion asks both.** So each leader turns to the spare by itself after 0.5 s,
with no directory, and turns back with no handshake. The spare is told each second how much the standby has, so a new leader can go on from there while the standby is silent.
The price is that a promotion waits for a spare that is down, and cannot be made if that was destroyed too.

To have no spare at all, and open the gate whenever the standby is late, is simpler. But one slow disk and one destroyed region would then lose purchases. Always shipping to both doubles the bytes between regions.

If both are silent for 3 s, the term is raised, [unless a method is marked](standby-succession.md). At first it was if both were 3 s late, but a saturated machine then left regions unprotected for 8 to 50 s at a time. So holders that still advance are given 30 s, and a term can become ready through the spare.
To raise the term and to promote are each a compare-and-set of the topology, so only one wins. Two rules keep a region from giving up its standby just when it needs it:
a leader that is silent is no reason, and nor is lag that the region could not have reported 1.5 s earlier.

## Closing the gate

Hosts learn of the topology at different times, so it cannot say when they start to wait. The log does: a host waits for any answer whose vector has the current term.

1. Each group's standby is filled and catches up. A snapshot may hold entries whose needs are missing, so none is taken later in the term.
2. An empty commit in each group brings in the term.
3. A second round follows. Its vector covers all that was committed before the last group had the term, which is a cut in real time. All that left without waiting lies in it.
4. Once that is stored, the topology says *ready*.

With no standby every vector is one constant, and the gate is one comparison.

## The old site

It is powered off before anything changes, and again after the seal. Whenever it starts after that, it is a cold start, and confirms nothing until other regions have answered its marks.
Marks wait at the gate, and a sealed standby opens no gate. So that needed no rule of its own, and neither did the marks: none that another region holds can be ahead of the cut.
A message that does not wait bears the shard's last safe mark. What the old site sent earlier may arrive at any time, as from any dead host.

**The lease** is granted by the same two regions that a promotion seals. Each host makes an empty commit every second. Once that is safe, no seal came before its sending.
The store's answers count only for the lease's length from then, and a promotion waits a quarter longer after the seal. A lease counts as a fence only once every shard has durably bound itself to a topology that names it.
It is off by default, since a region that is only cut off then stops, and since it rests on clocks.

## What the gate costs

These are medians in virtual time, over all pairs of five simulated regions that lie 70 to 250 ms apart, under a light load.

| | no standby | standby |
| --- | --- | --- |
| a client's call abroad | 193 ms | 194 ms |
| a marked update at home | refused | 138 ms |
| a verdict from abroad, or a trade with an actor there (two gates) | 196 and 205 ms | 488 and 489 ms |
| a move | 324 ms | 451 ms |

A move first took 696 ms. With four regions or more it waits for a third region to save its mark, so it passed three gates in turn.
That region now answers at once, with its last safe mark (592 ms). And the handover is packed early, so that it waits for the standby while the mark does (451 ms).
To pack it late and judge it by the move's own commit looked simpler. But it would then show later commits, such as verdicts that the home copy had taken.

## What the seeds found

| wrong guess | what happened |
| --- | --- |
| A `Pull` only asks, so it need not wait. | A region asked for an actor back while it was giving it up. The receiver learned of the move from the generation, the move was lost, and the actor was out of reach for good (1 seed of 300). Such a pull now waits. |
| An old site that knows itself replaced is harmless. | It answered pings, so two promoted regions never looked for each other (1 of 300). It now falls silent. |
| Regions can be promoted one at a time. | Two that shared machines each waited for the other's answer (10 of 300). One command now promotes both. |
| A site that is not trusted confirms nothing. | Its copy repeated a saved verdict of the lost tail, to a client that had been in doubt (1 of about 2,000). It now withholds verdicts until its fence is safe. |

| planted bug | seeds that fail, of the first 40 |
| --- | --- |
| no gate | 14 |
| no gate for the answers to letters, tasks and trades | 3 |
| no gate for `Taken` | 2 |
| a promotion without the spare's tail | 4 |
| no needs | 0 at first, and now 2 |

The last hides well, since a busy host's own commits carry its needs into every group within milliseconds. Seeds now often hold one group back just before the loss, and 20 of 300 fail. A scripted case in a quiet cluster catches it too.
