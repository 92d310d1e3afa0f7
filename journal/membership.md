# Membership: who coordinates, when a host is dead, and where its shards go

Epochs make membership irrelevant to safety, so everything here is a trade between two kinds of lost time:
a failover that comes late, and one that should not have come at all and makes a third of a region's actors
cold. The target is 1.5 s from a kill or a pause to the next answer.

Two sources of numbers. *Virtual* ones come from the fakes in `runtime/core/src/test/java/dev/tern/core/cluster`, with
3 nodes of 2 loops unless said otherwise; each alternative was a small edit of the code, run once and not kept.
*Real* ones come from three node processes of 4 loops on one 32-core machine that was busy with other work
(load average 12 to 59).

## How long to wait

[A later page](failover-waits.md) makes these times exact, at 840 and 860 ms. The figures here are from before it.

Heartbeats go every 200 ms. Virtual, 60 seeds for the times and 100 single pauses for each count:

| dead after | paused node | paused coordinator, store away 600 ms | false failovers for pauses of 200 / 400 / 600 ms |
| --- | --- | --- | --- |
| 500 ms | 390–590 ms | 620–760 ms | 0 / 15 / 80 |
| **800 ms** | 690–890 ms | 810–1,010 ms | 0 / 0 / 0 |
| 1,200 ms | 1,090–1,290 ms | 1,210–1,410 ms | 0 / 0 / 0 |

800 ms leaves slack on both sides. The new coordinator does not start a second 800 ms for the old one, which
has had its time, and that is why losing it costs only 120 ms more.

Silence is measured on a clock that stops while the measuring loop's own tick is overdue (`PauseAwareClock`). With
the ordinary clock, pausing every node for about 4 s and waking them within 200 ms of each other moved shards in
23 runs of 40. With this one it did in none.

## Real failovers

30 callers each increment their own `Counter` every 10 ms, over HTTP through a surviving node: about 2,200 calls
a second, so far below peak. The figure is the longest wait of any caller, one for each trial. No call failed in
any of the 17 trials, nor while the node came back.

| fault | on a node that is neither | on the coordinator, also the store's leader |
| --- | --- | --- |
| SIGSTOP | 845 ms | 807, 814, 866, 980 ms |
| SIGKILL | 372 ms; after the change below 57, 95, 106 ms | 241, 278, 461, 853 ms |
| SIGTERM | 53 ms | 98, 139 ms (104 ms for the leader alone) |

A returning node had its full share 6.2 to 6.8 s after it was running again, and the longest wait of a call during its
restart and those moves was 24 to 201 ms. We had hoped for a few milliseconds a graceful move; on this machine, with a cold
JVM receiving, the worst call sees tens.

The first version gave a host 300 ms after a broken connection, in case it was only a reset. Now the coordinator
dials again at once, and takes a second break with no heartbeat in between for death.

One run under load was void, because the machine's load average passed 100 and the generator fell behind. It was
`players.toml` at 50,000 calls a second with a pause, a kill and a rolling restart added. Even so starved, the
coordinator dropped only the nodes that were really hit, and no answer was wrong. But service was poor: calls in
the second of the pause had a p99 of 2.4 s, and some failed while the killed node was taking its shards back.
Whether that was the machine or the reloading of cold actors is open, so 1.5 s at peak is not yet shown.

## Electing without duels

The store lets anyone fence the system shard, and cannot be read without fencing, so it cannot hold a lease.
Restraint has to come from the hosts. Virtual, over 120 s, with the store reachable from everywhere:

| rule | one node cannot reach the coordinator's | one node cannot reach any other |
| --- | --- | --- |
| stand in turn whenever the coordinator is silent | 32 elections, 16,196 shard moves | 38 elections, 341 moves |
| first ask the others whether they still hear it | 0 elections, 341 moves | 40 elections, 11,605 moves |
| **and a minority waits 3 s before it stands or drops anyone** | 0 elections, 342 moves | 16 elections, 342 moves |

A third of the shards is the least that can move: the cut-off node's share, once. (The first row keeps the wait before dropping
anyone.) The 16 elections are harmless, since the majority takes the post back before the minority may drop a
host. Forbidding a minority altogether would remove them, but a region with its store on other nodes could then
never recover from losing most hosts.

A host that is deposed again and again waits longer each time before it stands. In seed 15004306 a region's only node did so
because its own old fences landed late, and was out of touch while it waited. Now a reign counts towards that wait only if the
assignment that it found, or the one that it ended with, names another process. The last alone would not do, since each side of a
duel drops the other. Nor may the host count as in touch while it waits, since a real rival would be moving its shards.

A candidate answers heartbeats before it has fenced. Otherwise an fsync of 3 s would look like a second death.

## Knowing that an epoch has ended, without the store

A host serves warm copies while its store is away, on its peers' word that it has not been replaced. Seed 10012608 showed that the
latest assignment is not word enough: a shard had left the host and come back in assignments that it never saw.

We first had a host doubt all its shards after a gap in the numbers, if it had been out of touch. That missed a host that believed
itself in touch, and it refused copies whose shards had never moved. Now an assignment says for each shard since which number its
owner has held it, and a host gives up an epoch, or the answer to a fence, that dates from an earlier one. Shards move in runs, so
this costs a few bytes for each run. After an accepted loss the store may have forgotten assignments, so the next one counts every
shard as newly given.

A coordinator is in touch when the store confirms its epoch, or when over half of the region's processes send it heartbeats that
know no later assignment. Half used to do, and then the half of an even split that had no store served old views for as long as the split lasted.
Breaking the tie in favour of one half would not help, because whichever half has the store moves the shards. The price is that
a region of two nodes which loses one of them and its store refuses warm copies too.

## Where shards go

A host's shards should lie in few runs, because each run means more store groups and more hosts abroad to talk
to. Choosing each move to add the fewest runs was not enough: after 30 kills and restarts among 24 hosts, a host
had 5.7 runs on average and 10 at worst. So each shard remembers a *home*, and goes back to it. The same history
then ends with exactly one run a host, for the same number of moves (5,126 against 5,129).

That was wrong at first. `ConvergenceTest`, which overlaps 40 random faults and then expects rest, failed on 3
seeds of 1,500: the first assignment had been made while most nodes were away, so one node was home to nearly
every shard, and on returning took them all before levelling gave them back. A home now takes back no more
than its share. All 1,500 passed after that; the build runs 120 and the three.

A host whose commits stall is not compared with the others, who may simply be idle. The coordinator times empty
commits of its own to each group, and blames the host only if those are quick. This and the thresholds for load
(20% to start, 4% to stop) were reasoned out and tested in virtual time, not tuned on a real workload.

## Growth

Five regions of about 200 hosts, idle, virtual:

| | messages sent a second | bytes a second | peers dialled |
| --- | --- | --- | --- |
| an ordinary host | 25–45 | at most 1,545 | 5–12 |
| a coordinator | about 1,020 | about 26,600 | about 205 |

Each ping abroad is also the echo of the last one received, and only coordinators call on another region's
seeds.

That table is from before **deputies**. We had thought that a tree of heartbeats would put a second timeout into every failover.
It need not: a host whose deputy has not answered in 100 ms sends the same heartbeat to the coordinator, long before its 800 ms are
over. A deputy gathers for 100 ms, so a frozen host is noticed that much later. It passes a broken connection on at once.

There is one level, of as many deputies as the square root of the hosts. That is growth, but a region has no use for more hosts
than its 1,024 shards, and so for no more than 32 deputies. Each further level would add 100 ms. The simulator's idle nodes:

| nodes in five regions | messages sent a second: mean, most | peers: mean, most |
| --- | --- | --- |
| 15 | 27, 30 | 5, 6 |
| 250 | 31, 100 | 6, 16 |
| 1,000 | 31, 170 | 6, 25 |

An election still has the candidate ask every node, and a new coordinator summon each, once.

## Nodes that were dropped for no fault

One node of a five-site audit was dropped six times in two and a half minutes. We suspected a blocked loop, the collector, or
heartbeats behind bulk traffic. The logs rule those out. Its host loop and its store loop fell silent together, on separate
connections, and the node itself replaced its silent connections, which it does only after five sweeps of a running loop. So it was
running, and its machine's network was away in both directions. Each time it was back 0.1 to 0.8 s after the drop.

TCP sends a lost packet again after about 0.2, 0.6 and 1.4 s, so we considered dialling afresh after one missed heartbeat. But the
old connections were still silent after 1 s, which means an outage of over 0.6 s, and a new one would have come too late as well.

No timeout that allows a failover in 1.5 s can bear that the first time. So the coordinator learns: a process that is back within 2 s
of its last heartbeat is allowed 2 s for the next two minutes. A killed one is still noticed at once. We did not extend this to near
misses, as the store's elections do, because then any busy machine would fail over late.

The other such drops that we saw were on machines of 8 cores with a load average of 20 and more, mostly of nodes that had started
seconds before. Among 250 one-core machines there was none in ten minutes.

## Telling a region from its ghost

A region draws a token and saves it before it asks to join, and adopts only the entry that bears it. Matching by
name cannot tell "my proposal went through and the answer was lost" from "my disks are new and that entry is my
predecessor's", and the second would serve empty actors in place of confirmed ones.
