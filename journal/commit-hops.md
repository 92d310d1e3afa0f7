# The hops of a call

## The problem

[At full size](where-time-goes.md) a commit's median was 14 ms, where an update has 20 in all. Ten idle machines of that kind gave these times, in ms.

| | p50 | p90 | p99 |
| --- | --- | --- | --- |
| a round trip within a region, of up to 20 kB | 2.7 | 3.8 | 6 |
| the same, on the worst fifth of the machines | 6 | 12 | 25 |
| a round trip between two threads | 0.11 | 0.3 | 1.8 |
| how late a timer is | 0.14 | 0.3 | 2 |
| the workload's sync | 1 | 2.4 | 5 |

We had blamed the hand-overs between threads as much as the network. They are a twentieth of it. **What counts is how many round trips lie in a row, and on how many machines.**

## The count

It is by reading, for a region of nine nodes. A call's own round trip, from its client, is included.

| | round trips of an update | of a read | machines that must both be sound, beside the client's | hand-overs of an update | waits |
| --- | --- | --- | --- | --- | --- |
| before, off the leader's node (two shards in three) | 4 | 3 | host, leader, witness, the quicker follower | 4 | the client's round, the beat, the leader's gathering; a read also the last check |
| with batches sent ahead, and checks on every beat | 3 | 3 | host, leader, the quicker follower | 4 | the first three |
| and with a group for each node | 2 | 2 | host, the quicker follower | 6 | the same |

Two is what the bench's control takes, and the least that a replicated store allows.

## What changed

- **The witness's round trip [overlaps the replication](witnessed-commits.md#batches-sent-ahead).**
- **A group is led where its shards are hosted.** [That page](hosts-and-leaders.md#a-group-for-each-node) says what it takes.
- **A read does not wait for the last check.** Only one was in flight, which between machines outlasts the beat. So a read waited for half a check, and the checks drifted off the beat and made rounds of their own.
  Where replicas are distant, up to four are now in flight. Elsewhere a check that outlasts the beat means overload, and there is still one.
- **Distance is told by the quickest checks too.** From its leader's node a check takes one round trip, which is just at the limit of 3 ms for the mean. Below that limit the beat would have grown to 4.5 ms, as for a slow disk.
  We did not lower the limit, which one busy machine also reaches. Replicas are now also distant if eight checks in nine take over 1.8 ms.

None of these could be timed by itself: one machine has no such round trips, and its kernel cannot delay packets.

Together, in one run at full size with a group for each node, a commit's median was **7 to 9 ms** on sound machines whose two loops were lightly loaded. Where the loops were 60 to 75% busy it was 12 to 20,
and over 30 where a group's other members were starved. These are the hosts' own histograms, over a minute. The run did not pass.

## Not built

| option | why not |
| --- | --- |
| A host on a follower's node tells the leader its own replica's term, which makes a majority for a check | It would save a read one round trip with a group for three nodes too. With a group for each node it saves nothing. |
| The applying thread answers the host, and the log's thread the leader | Two hand-overs, or 0.1 ms. The transport would have to take writes from any thread. |
| No beat | It saves 1.5 ms, and a round would carry a few calls. Rounds are a quarter of the CPU already, and these machines slow down as they are woken more. |
| A tentative answer that waits for a neighbour's memory | It saves the beat and the sync. [The promise](../docs/promises.md) is that it outlives a power cut. |
| Leases for reads | They save a round trip, and [rest on clocks](reads.md). The setting remains. |
| One commit and one message to the witness for all of a node's loops | A loop a node took 2.8 times fewer messages and 18% less CPU, and commits were no quicker. It needs a thread that gathers them, or the witness in the store. |

## A failover at full size

The longest waits were 5 to 11 s, though the lost node was dropped within 1.1 s. The second run's counters show why.

Every host without a replica of a group read from the same one: all were equally near, so the first that it had met. That replica's three readers ran flat out at about a core, for 30 s, while its neighbour's used 0.13.
Loads took longer than a call may, so calls timed out by tens of thousands a second and came again. Emptying a slow node did the same without any fault.

- **Each message of reads now goes to the replica that would answer first,** by its round trip and the reads that it owes. A host's own replica is still asked until it owes some 30 to 130.
- **Slow machines are [left less readily](slow-machines.md#moving-less),** so a failover seldom meets a move.
- **After a takeover a host refuses only the cold calls that it could not answer in time.** It used to refuse nearly all of them for a second, once any was too many.

In the third run no reader was saturated. Its logs and counters showed two more faults, whose fixes only tests have tried.

- **A new leader handed the group back to the dead one,** whose last report still said that it hosted the shards. The group took no writes until that was given up. A leader now asks a member before it hands over to it.
- **Nodes that had been emptied as slow inherited nearly everything.** One got 84 of 107 shards, and refused 176,000 calls, while five full nodes got none. Calls for players of that region waited up to 7 s.
  A lost node's shards no longer go straight to a home that is under half as loaded as the median host. And an heir may go 35% above the median heir, where the limit was by the mean.

## Shorter timers

`host.silence_ms` has a node replaced after as little as 250 ms. Its first loop then sends the coordinator a heartbeat four times as often, past any deputy.
In virtual time every shard is served within 0.4 s of a freeze, where the default takes 0.9, and a pause of 150 ms moves nothing. A seventh of the seeds of calls run with it.

A prototype shortened the leases and the store's elections too. Nodes would then have to agree on the setting, or two copies could speak at once. A successor's copies already wait out a lease after a kill, so we left both.
**So shared actors still wait up to 0.8 s, and a lost leader's group about 0.5.**
