# Work leaves a slow machine

## The problem

[At full size](where-time-goes.md) a fifth of the machines were short of CPU at any time, for half a minute to five minutes each. They kept their shards, the hot lobby's copy and their groups' leadership.
Tern acted only once a host could not commit for 2.5 s.

## What to judge by

| signal | verdict |
| --- | --- |
| Steal | It misses a CPU quota, a neighbour in the same machine and a stopped process. |
| How late a loop's timers are | A loop is late for its own work too, so the hot shard would be chased from node to node. |
| A host's commit times | A slow leader makes all of its hosts look slow. |
| Sync times | Followers commit without their leader's disk, and a leader whose syncs take 100 ms hands over already. Not added. |
| **How late the machine wakes a thread that only sleeps** | Kept. The `StallMonitor` had such a thread, and the full-size run had recorded it. |

The **lag** is the mean lateness of that thread's 10 ms ticks, counting only stalls of 5 ms or more that no collection explains. Of five windows of a second the median counts, so one pause does not.
These are 934 periods of 10 s from the 45 servers of that run, which had six cores each.

| cores stolen, from | 0 | 0.5 | 1 | 1.5 | 2 | 2.5 | 3 | 3.5 | 4 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| periods | 463 | 155 | 89 | 55 | 36 | 41 | 30 | 21 | 44 |
| median lag, ms | 0 | 0.03 | 0.11 | 0.27 | 0.52 | 1.1 | 1.6 | 2.1 | 4.7 |
| median of the host's mean commit, ms | 16 | 18 | 23 | 29 | 34 | 49 | 60 | 80 | 153 |

**We first guessed a limit of 2 ms,** which would have caught only the worst 7% of those periods. It is 0.3 ms above twice the region's median, about where commits take twice as long.

## The design

`SlowNodes` is the one judge. The coordinator feeds one from heartbeats, and each store's planner another from its nodes' reports, so a guest store and a region without hosts need nothing more.
A node is sound, slow or recovering, and at least half are always sound.

- **Leadership** goes by the successor that plans already had. The directory's planner is told of slow members in each region's offer.
- **Shards** are lent by `Evacuation`, a step of the balancer's round. They go to loops that commit to their group already, while one of those is under 55% busy, since each further group costs a loop a commit in every beat.
  A taker gains at twice the pace of its `Headroom`, and by a third of what it lacks of 70% busy, because its word on that is up to three rounds old.
- **The way back** is that of a node that returns: [only as far as it is needed](moving-on-demand.md), after 20 to 160 s.

Two faults of the first draft showed in virtual time. When all machines slowed at once, the first to report it lost its shards, so a node must now stand out for 1.5 s.
And two more bytes in each heartbeat put a deputy of 200 hosts over its budget, so they ride on one heartbeat a second.

## On real processes

Three nodes and the generator shared four cores of a busy machine, with `players.toml` at 10,000 calls a second and syncs of 1 ms. The node that led both groups was stopped for 30 ms of every 50.
These are the percentages of calls on time, in each run. Both runs with the change kept every promise.

| seconds from the first stop | before it | 0 to 5 | to 10 | to 15 | to 20 | to 25 | to 30 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| without | 99.7 | 67 | 48 | 52 | 49 | 48 | 49 |
| with | 98.3 | 60 | 47 | 84 | 82 | 74 | 91 |
| with, again | 99.5 | 66 | 70 | 99.4 | 99.6 | 99.8 | 94.6 |

The node was named after 4 s, had handed over both groups after 5, and served no call after 9. Its lag was 10 to 12 ms, and its peers' at most 0.2.
The peers lagged more in the first of those runs, and the generator was late too. We did not trace the difference further.

## The full-size run's lags, replayed

We fed 300 s of each region's recorded lags, three seconds late, to nine nodes of three loops in virtual time. Loops were a third busy, and more so in proportion to their calls.
The lags did not answer to the moves, and no call was made. Each figure is the mean of five regions, and the first four are percentages of the time.

| | a shard is on a machine with a lag of 0.3 ms | of 1 ms | the hot shard, of 0.3 ms | a shard is on a loop over 60% busy | shards moved |
| --- | --- | --- | --- | --- | --- |
| without | 20.4 | 12.7 | 31 | 0 | 0 |
| **as kept** | 3.4 | 0.5 | 4 | 19 | 2,283 |
| a margin of 0.6 ms | 5.2 | 0.7 | 5 | 6 | 1,546 |
| a recovery that never doubles | 3.4 | 0.6 | 4 | 18 | 2,301 |
| a recovery of 60 s | 3.6 | 0.6 | 3 | 34 | 1,816 |
| full at 60% | 3.7 | 0.6 | 4 | 19 | 2,123 |

So **the sound nodes need room.** With three or four of nine shunned, the rest are 52 to 63% busy, and a shard goes cold about every two minutes. We kept the smaller margin, since a loop at 60% is late with a few calls in a hundred, and such a machine with most.
The doubling gains nothing here. It is for a machine that is slow only under load.

## Moving less

The second run at full size moved 35 shards a second, and a later run of one region 10 to 15 with no fault. The bench blamed nearly half of its late calls on the moves and on the cold reads after them.
The recorded lags show why: most spells are of about 1 ms, and over in 10 to 30 s. A player calls once in 35 s, so the shards were still cold when their machine was well again.

A node's quiet shards now leave only once its lag beyond the median, summed over about a minute, reaches a limit. Leadership and busy shards, which move cheaply, go as before.
We replayed 37 minutes of seven regions' lags, sampled each 10 s, as above, with a group for each node.

| limit, in ms of lag times seconds | shards moved a second | % of the time on a lag of 0.3 ms | of 1 ms | on a loop over 60% busy |
| --- | --- | --- | --- | --- |
| none, as it was | 6.2 | 2.2 | 0.5 | 1.6 |
| 10 | 3.6 | 3.8 | 0.8 | 0.5 |
| 20 | 1.7 | 5.1 | 1.2 | 0.1 |
| **30** | 0.9 | 5.7 | 1.4 | 0 |
| 45 | 0.8 | 6.3 | 1.8 | 0 |
| never moving | 0 | 7.5 | 2.4 | 0 |

If a move makes 7 s of a shard's calls late, and a lag of 0.3 ms half of them, the first row loses 5.3% of calls, the limit of 30 loses 3.5%, and never moving 3.8%. Those two prices are guesses.
So on such machines moving hardly pays at all, and what is left is for a machine that is really in trouble. The traces were recorded while work was being moved, which flatters never moving.

To carry a shard's resting actors along was not built. It is about 8 MB at full size, of which a spell's calls touch a part.

## Still missed

- The limits were chosen from full-size runs' records. The lag counts only stalls of 5 ms, and some machines that lost a core or two showed none.
- Replicas stay. Two slow members still slow their group, though they now have less else to do. A copy of a replica takes longer than most spells.
- The coordinator stays on a slow node, and so do a slow node's duties as a witness and its HTTP connections.
- A new coordinator or planner forgets which nodes were recovering.
- The simulator reports a lag for a starved or paused process. It does not derive one from its turns.
- On a crowded test machine, three nodes of `OneRegionIT` were each named slow once, two of them for under 3 s. The tests passed, and we did not trace why. Each such spell keeps work from its node for 20 s.
