# Where the time goes at full size

[The sixth run](#the-sixth-run) is the latest, and [what stands in the way](#what-stands-in-the-way) follows it.

## The question

The whole peak needs more than 32 cores and 46 million stored actors, so one machine cannot run it. It has never run with standbys.
At scale 1, on separate machines: which step of an update takes its 20 ms, are the machines then busy or waiting, and what does a failover wait for?

**In short: the machines mostly wait, and they wait for one another's bad moments.** A call needs three machines in turn, about a fifth of the machines are short of CPU at any time,
and Tern moves nothing off them. Only 14% of players' updates were on time. The verdict was `UNSAFE`, since 107,433 tentative updates had no verdict in time. Nothing confirmed was lost, forked or applied twice.

## The run

`peak.toml` at scale 1 on `d85df290`, once, with standbys. Each of five sites had nine servers of 6 cores, 24 GiB and 24 GiB of free disk, in three store groups, and one generator of 8 cores.
All were virtual, with a network that is tunnelled through their own cores. Heaps were 8 GiB, `store.memory_mib` was 1,536, and there were three loops a node.
The network gave the workload's links. The fault shim added its sync latency and made the power losses. The busiest nodes were picked at 90 s, and not at each fault.
Three nodes of frankfurt were profiled from 270 to 290 s. Counters of `/proc` and `/metrics` were read on every machine each 10 s.

## The table

Shares are of the servers' 270 cores. *Computing* is user time. *Sending* is the kernel, with its interrupts, and the tunnel's part of that; it includes the kernel's work for files. *Disk* is idle time with a request open.
*Stolen* is time that a core was wanted and the hypervisor withheld it. A region's phase is one generator's, so its half and its 90% are the third and the fifth of five.

| phase | took | limit, and how it was counted | half done | 90% | last | computing | sending | disk | stolen | idle | what they waited for, and why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| founding, 45 nodes | 54 s | 10 s: a start, and some round trips to the directory | 51 s | 52 s | 54 s | | | | | | Not traced. All became ready together. |
| loading 46 million actors | 488 s | 80 s: a leader of frankfurt sends 15 GB, and a tunnel carries 190 MB/s | 431 s | 488 s | 488 s | 12% | 13% | 2% | 15% | 60% | A call took 570 ms, and its commit 19. The rest is the claim of its name: only the directory's five replicas were busy. The last regions have the most actors. |
| the peak from 60 to 120 s: a call | p50 34 ms, p99 954 ms, over the whole peak | 8 and 32 ms: the control in its two best regions, which is one hop, one replication and a sync | | | | 21% | 23% | 2% | 17% | 36% | Below. |
| the same: a commit | p50 13 ms, p99 114 ms | 4 ms: one round trip of 2 ms, and a sync | | | | | | | | | 9 to 11 ms from a sound leader's own node, 12 to 15 from another, and 20 to 160 from or to a starved one. |
| the same: CPU | 127 µs a call, and 42 in tunnels | 15 µs: 6 of the workload's code, and 9 for a call in C | | | | | | | | | Below. |
| the kill, the pause, the power loss: the longest wait | 8.1, 11.5, 8.6 s | 0.9 s, the time to notice | | | | | | | | | Not told apart from the starved machines. 69,000, 800,000 and 734,000 calls failed. |
| a restart after the power cut, 45 nodes | 20 s | 4 s, as on an empty disk | 14 s | 19 s | 20 s | | | | | | The last were in oregon, whose machines were the worst. |
| reading 46 million actors back | 214 s | 20 s: 1.7 GB from each of frankfurt's disks at 200 MB/s, and the restart | 155 s | 214 s | 214 s | 7% | 9% | 2% | 12% | 70% | Hosts refused reads as waking too many actors, with one loop each. The last was virginia, whose disks were full. |

The shares are over each whole phase, and for loading and reading back over its middle 440 and 100 s. The control missed 91 of its 120 windows, so these machines do not allow a pass as they came. But it has one fixed leader, and Tern need not.

## What makes calls late

1. **Starved machines keep their work.** Steal comes in spells of half a minute to five minutes, on a machine at a time. Nine of the 45 lost over two cores for a minute or more, and a third hardly ever lost one.
   A host, a leader or a hot copy on such a machine stays there. Virginia's copy of the lobby sat on one, and none of its updates was on time. Tern acts only once a host cannot commit at all.
2. **A call crosses three machines,** and a fourth if a witness is slow: its host, its group's leader and the quicker follower. Each must be sound at that moment, and each hop wakes a halted core.
   Threads waited for a core 0.6 times as long as they ran on the hosts' loops, and 1.4 to 2 times on the store's loop, the log and the readers, though a third of the cores were idle.
3. **Two starved members stop a group.** From 180 s two of one group's three machines in oregon had under one core each. Its commits took up to 48 s, virginia's standby there fell 97 s behind, and the gates dropped 3.3 million messages.
   That is where the updates without a verdict waited. We did not inquire with their receipts afterwards.
4. **Virginia's disks filled.** It held the standbys of both frankfurt and oregon, and frankfurt held none. From 270 s its guests' merges and snapshots took the last room, and its own replicas failed with them. One node stopped answering.
5. **The generators lagged,** which the bench blames for 29% of late calls. The run is void for that in one window. Use two for each region.

We first read that 400,000 tentative updates were rejected as lost. [That was a miscount.](full-size-drain.md#updates-that-were-counted-as-lost)

## What the CPU does

From 60 to 120 s, in cores of the 76 that Tern used. The same loops take 23 µs a call on one machine with a twenty-fifth of the actors.

| threads | cores | µs a call |
| --- | --- | --- |
| host loops | 36.4 | 61 |
| store loops, guests' and the shipper's too | 8.5 | 14 |
| applying | 6.9 | 11 |
| the log | 4.1 | 7 |
| merges | 4.1 | 7 |
| readers | 3.4 | 6 |
| the JIT | 2.6 | 4 |
| folds, snapshots, the collector and the rest | 10.4 | 17 |

Hosts committed 143 MB/s, in 37,600 commits a second, which is nine updates each. Nodes wrote 3,740 MB/s to their disks, which is 26 bytes for each byte committed, and read 980. That is by the processes' own counts, which charge a whole folio for each small sync: in the third run the disks showed a quarter of it. They sent 740 MB/s, and allocated 19 kB a call.

A host's profile is flat. `PendingWork.round`, which visits every copy and record that has anything pending, takes 22% with what it calls. Reading the clock takes 7%, sending 7%, and the workload's code 6%.

**One loop a node, in place of three,** was tried for 110 s on the same data after the read-back. In frankfurt commits fell from 10,300 to 3,000 a second, the loops from 8.6 to 6.7 cores, and the tunnels from 5.9 to 3.8.
But the loops were 80% busy, steal was three times as high, and fewer calls were on time. So rounds are about a quarter of a host's CPU, and the rest is the calls' own.

## What follows

| finding | change |
| --- | --- |
| the tail | Move shards, hot copies and leadership off a machine within seconds of its becoming slow. |
| waiting | Host a shard where its group is led, so that a commit crosses the network once. |
| busy | Standbys that only log, fewer bytes at home, and a host that does not visit what has nothing to do. |
| full disks | Spread standbys over regions, and let a guest give way before the home's replica fails. |

## The second question

Work now [leaves a slow machine](slow-machines.md), and commits [wait for a witness](witnessed-commits.md). Only separate machines are starved in this way, and only regions of over three nodes have that wait.
Does the first make calls punctual at full size, or does it only make actors cold? What does the second cost?

## The second run

**In short: commits lost half their tail, and updates were no more punctual. Moving work made actors cold, and small disks then stopped frankfurt's verdicts.** It is a diagnosis, and no verdict on safety.

It was of `b3f532f9`, on other machines: twelve servers in virginia, nine elsewhere, and two generators of 6 cores in each region. We gave the generators too little time, so six missed the start. We stopped the other four after 110 s, and began again on the same data, with warm JVMs.
So nothing was read back. Each generator found rules 1 to 3 to hold for its own answers. The standbys of oregon and frankfurt in virginia had stopped before the run, so the bytes and CPU below lack some of their work, and have the spares' instead.

| | first run | second run |
| --- | --- | --- |
| loading: half of the generators; 90%; the last | 431, 488, 488 s | 305, 415, 415 s |
| a commit, from 60 s to the first fault: p50, p99 | 13, 114 ms | 14, 50 ms |
| a call at its host, then: p50, p90, p99 | 18, 161, 983 ms | 15, 35, 317 ms |
| a call, over the whole peak: p50, p99 | 34, 954 ms | 29, 954 ms |
| players' reads and updates on time | 20%, 14% | 36%, 16% |
| computing, sending, disk, stolen, idle, from 60 s | 21, 23, 2, 17, 36% | 18, 25, 1, 15, 41% |
| Tern's cores then, and the tunnels' | 76, 25 | 69, 25 |
| actors loaded a second, then | 26,000 | 98,000 |
| the longest wait in the kill, the pause and the power loss | 8.1, 11.5, 8.6 s | 4.9, 11.5, 11.4 s |
| tentative updates with no verdict in time | 107,000 | 11,100,000 |
| windows that the control missed, of 120 | 91 | 71 |

The machines differ, and many changes lie between the two, so no row is the gain of one change.

- **Slow machines were emptied, and the tail of commits halved.** But 35 shards moved each second, so nearly four times as many actors were loaded, and the readers took 7.7 cores for 3.4. The machines that took the work became slow in their turn.
- **The median commit is the wall.** At 14 ms it leaves an update no time: three hops of 2 to 4 ms, of which one is now the witness's, a sync and two beats. In frankfurt even the control's median was 15 ms, so no design passes there. Where the control took 5 to 7 ms, Tern's call should take under 14.
- **Guests gave way, and the lobby stopped** ([T9001](bugs/T9001-verdicts-stop-while-standby-and-spare-lack-disk.md)). Virginia's guests used only nine of its twelve nodes, and one disk filled all the same.
- **The generators still lagged,** for 28% of late calls, and for most of frankfurt's. Twice as many did not help, so it is not their number. That is untraced.

## What stood in the way then

| | the measurement | next |
| --- | --- | --- |
| The machines | The control missed most windows in both runs | Choose machines by their steal under load, and give the generators the best. Report the share of Tern's misses where the control passed. |
| A commit's hops | 14 ms against the control's 5 to 7 | Trace one update on three such machines. Host on the leader's node, and let its followers' answers stand for the witness's. |
| Cold actors after a move | 98,000 loads a second | Move less, or carry a shard's resting actors along. |
| Disk | 24 GiB does not hold a region's share and two guests' | Spread guests over all nodes, and place standbys by room. |
| The hosts' CPU | 57 µs a call, against 23 on one machine | Profile at real numbers of actors. |

## The third question

A commit took 14 ms on those machines, and under 5 on one. Which part is the machines' own: a hop through the tunnel, the waking of a halted core, a sync, or steal that grows with a node's load?
And which size of node, number of loops and beat makes most calls punctual there? One busy region at its real rate answers both, with two small ones for its standby.

### The answer

**The machines' own round trip is 2 to 3 ms when they are idle, and a third of them are much worse. So only the number of hops in series is ours to change.** All is of `814d4ef0`, once each.

Ten idle machines of 8 cores, with a loop in C. The fifth that were slow had 0.5 cores of steal while they did nothing else.

| ms: median, 90%, 99% | a sound machine | a slow one |
| --- | --- | --- |
| a TCP round trip within the site, of 100 bytes or 20 kB alike | 2.7, 3.8, 6 | 6, 12, 25 |
| a round trip between two threads | 0.11, 0.3, 1.8 | 0.3, 3, 7 |
| a timer's lateness | 0.14, 0.3, 2 | the same |
| a real sync, to which the workload adds 1, 2.4 and 5 | 0.3, 0.5, 1.2 | 0.5, 3.5, 7 |

Then one region took 120,000 calls a second, with a twenty-fifth of the actors and no fault. The first run was on used data, and 50 s longer.

| servers | loops | updates on time | reads | a commit's median, ms | the control's | µs a call | writes to sockets a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9 of 8 cores | 4 | 41% | 63% | 13.3 | 8.9 | 135 | 86,000 |
| the same | 1 | 32% | 57% | 13.0 | 9.4 | 111 | 31,000 |
| 12 of 3 cores | 1 | 17% | 45% | 15.7 | 7.9 | 113 | 38,000 |

- We guessed that small machines, whose cores halt less, would lose less to steal. They lost as much for each core, and their threads waited for each other besides.
- The control, which is two round trips and a sync, missed 11 of the busy region's 14 windows. Tern made four.
- Leaving slow machines never settled: 10 to 15 shards moved each second.
- The generator's lag was its machine's steal. Its p99 was 5 ms with 0.4 cores stolen, and 31 ms with 1.6.
- The machines' kernels do not poll before they halt. We left that as their owner set it.

## The fourth question

An update now takes [two round trips](commit-hops.md) where a region has a group for each node, and a standby whose holder lacks disk counts as away. At full size, are updates then as punctual as the control,
do all verdicts arrive, and what do three times as many groups cost? Singapore keeps three groups, for comparison.

## The third run

**In short: on sound machines a commit now takes what the control takes. But a third of the machines were starved, and standbys moved about until the disks were full. That stopped verdicts, and after the last power cut every region.**

It was of `9e5c9094`, once: twelve servers in virginia and nine elsewhere, of 6 to 8 cores and two loops, and one generator of 8 cores in each region. The verdict was `UNSAFE`.
Nothing was forked or applied twice, but 9.1 million tentative updates had no verdict in time, and nothing could be read back.

| phase | took | limit | half done | 90% and last | computing | sending | disk | stolen | idle | what they waited for, and why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading | 534 s | 80 s | 436 s | 534 s | | | | | | The directory's one applying thread, which was 95% busy. It spends 84% of that in finding that a new name is absent, half of it in filters. |
| the peak from 60 to 120 s: a commit | p50 11 ms, p99 50 | 4 ms | | | 19% | 25% | 3% | 16% | 36% | 6.4 to 8.5 ms where all three members were sound, and 12 to 18 in singapore, with three groups. Frankfurt's sound leaders took 17, with starved followers that were filling standbys. |
| the same: a call at its host | p50 14 ms, p90 44 | | | | | | | | | 5.7 to 7.5 ms on sound machines. |
| the same: CPU | 151 µs a call, and 47 in tunnels | 15 µs | | | | | | | | Host loops 56, logs 19, store loops 27, applying 10, readers 9. Logs took 7 with a third of the groups. |
| the kill, the pause, the power loss: the longest wait | 7.7, 7.8, 9.5 s | 0.9 s | | | | | | | | Not told apart from the shut gates. |

| | second run | third run |
| --- | --- | --- |
| players' reads and updates on time | 36%, 16% | 40%, 25% |
| players' updates that never succeeded | 1.3% | 0.07% |
| shards moved, and actors loaded, a second | 35; 98,000 | 6; 49,000 |
| windows that the control missed, of 120 | 71 | 87, of which 24 because its disk was full |

1. **Standbys never settled.** They, their spares and their successors changed some sixty times in 14 minutes, and each refill was another copy. Sydney came to hold two standbys, and one of its disks filled, while oregon's had 17 GB free.
2. **Two gates shut for good.** From 180 s neither virginia's nor singapore's holders took data. The application has one marked method, so nothing excused them, and no update of theirs was ordered.
3. **Those gates then stopped all five regions.** After the power cut they dropped the answers that other regions' witnesses waited for. Deleting the standbys had all regions ready in 15 s.
4. **Singapore's generator was seconds late** at times, on a starved machine. The run is void for that.

## The fifth question

A standby now moves only to a region that holds no copy, and holders that lack disk are given up. At full size, do the standbys settle, does every verdict arrive, and is all read back after the power cut?
With no gate shut, how long does a failover take?

## The fourth run

**In short: every safety rule held, all 46.6 million actors were read back, and 1,900 calls failed of over 141 million. But only 34% of players' updates were on time, and the run is void for its generators' lag.**

It was of `b59900c7`, once: 54 servers of 6 or 7 cores and two loops, with a group for each, and one generator of 8 cores in each region.
**Frankfurt had no ready standby.** All twelve of its groups began on the same three nodes of virginia, and one of those lacked disk just before the run. So the standby was given up, and the figures lack its cost.

| phase | took | limit | half done | 90% and last | computing | sending | disk | stolen | idle | what they waited for, and why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading | 448 s | 80 s | 438 s | 448 s | | | | | | The directory's applying thread, as before. |
| the peak from 60 to 120 s: a commit | p50 9.6 ms, p99 47 | 4 ms | | | 17% | 26% | 3% | 16% | 37% | 6 to 10 ms on most sound machines, and 17 to 25 on the worst of those with over two cores stolen. |
| a call, over the whole peak | p50 23 ms, p99 356 | 9 and 52 ms: the control in its median region | | | | | | | | At its host it took 10 ms. The rest is the way there and back, the generator's lag, and calls abroad. |
| CPU | 156 µs a call, and 56 in tunnels | 15 µs | | | | | | | | Host loops 65, store loops 33, logs 23, applying 7, readers 7. Threads woke 720,000 times a second. |
| the kill, the pause, the power loss: the longest wait | 2.2, 2.9, 5.7 s | 0.9 s | | | | | | | | The longest were tasks and shared actors' calls. 0, 1 and 1,897 calls failed. |
| reading back | 133 s | 20 s | 111 s | 133 s | | | | | | Hosts refused reads as waking too many actors. |

| | first run | second | third | fourth |
| --- | --- | --- | --- | --- |
| players' reads on time | 20% | 36% | 40% | 50% |
| players' updates on time | 14% | 16% | 25% | 34% |
| tentative updates with no verdict in time | 107,000 | 11 million | 9 million | 0 |
| calls a second for each core that Tern used | 7,900 | | 6,600 | 6,400 |
| windows that the control missed, of 120 | 91 | 71 | 87 | 84 |

## The fifth question

A standby's replicas now begin spread over its holder's nodes. With every standby ready and kept up, which no run has had, does the peak keep the rules of safety, and what does a call cost?
Virginia holds two standbys, about 280 GB with its own data, so it needs 18 of these disks.

## The fifth run

**In short: it is the first run with standbys that counts, and it misses. Every rule of safety held, all five standbys stayed ready, and 7 calls failed of 141 million. But only 43% of players' updates were on time.**

It was of `16333f65`, once: 63 servers of 5 to 7 cores, with two loops and about one group each, and one generator of 8 cores in each region. No disk fell below 13 GB free before the first fault, where one had been full.

| phase | took | limit | half done | 90% and last | computing | sending | disk | stolen | idle | what they waited for, and why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading | 411 s | 80 s | 407 s | 411 s | | | | | | Not traced again. The regions with the most actors were last. |
| the peak from 60 to 120 s: a commit | p50 9.6 ms, p99 40 | 4 ms | | | 18% | 30% | 2% | 13% | 35% | 6 to 7 ms on the sound machines of frankfurt and singapore, and 9 to 15 in virginia, whose 18 hosts share 16 groups. |
| a call, over the whole peak | p50 20 ms, p99 259 | 9 and 46 ms: the control's median figures | | | | | | | | At its host it took 9 ms. The bench blames slow syncs for 55% of late calls, loops for 22% and its generators for 14%. |
| CPU | 156 µs a call, and 62 in tunnels | 15 µs | | | | | | | | Host loops 65, store loops with guests and shipping 34, logs 24, applying 7, readers 6. Threads woke 970,000 times a second. |
| the kill, the pause, the power loss: the longest wait | 4.8, 3.2, 4.5 s | 0.9 s | | | | | | | | The longest were tasks. 5, 0 and 2 calls failed. |
| reading back | under 150 s | 20 s | | | | | | | | Hosts refused reads as waking too many actors. |

| | the fourth run | the fifth |
| --- | --- | --- |
| verdict | void | missed |
| players' reads and updates on time | 50%, 34% | 60%, 43% |
| calls that failed | 1,900 | 7 |
| calls a second for each core that Tern used | 6,400, with one standby not kept up | 6,400 |
| windows that the control missed, of 120 | 84 | 80 |

The machines differ, so no row is the gain of a change. Tern missed 1,062 windows, and the control missed too in 719 of them. So a third of the misses are Tern's alone.

## What stood in the way after it

| | the measurement | next |
| --- | --- | --- |
| The machines | The control, which is two round trips and a sync, missed 80 of 120 windows. Its p99 was 26 to 61 ms in every region, against a deadline of 20. | No design passes on these. Machines with cores of their own would show what Tern can do. |
| The generators | The bench blames their lag for 14% of late calls. It follows their machines' steal. | Start more machines than are needed, and give the generators the soundest. |
| Starved machines keep quiet shards | Five of 63 had over two cores stolen, and three of those still served. | Hand shards over warm, so that moving is cheap. |
| A group for each node | It saves a round trip, but logs take 24 µs a call where they took 7. | One log, one commit and one witness message for a node. |
| Failovers | 3.2 to 4.8 s | Trace the tasks that wait longest. Copies wait out a lease of 750 ms. |

## The sixth question

With a longer beat, one working loop a node and fewer questions about standbys, what does a call cost at full size, and how many are on time? How long does loading take?
The data and its standbys need the disks of 63 servers, as before.

## The sixth run

**In short: every rule of safety held, 59% of players' updates were on time, and a call took 142 µs. That is 1.5 times the on-time updates for each core, and not twice. But 4,090 calls failed in the kill, where 5 had.**

It was of `9c166c298`, once, untrained: 63 servers of 5 or 6 cores with two loops, about one group each, and one generator of 8 cores in each region. That commit had [spare loops](spare-loops.md), which were then taken out.
The kill and the pause hit the hosts of the lobby's copies. Linux's send buffers were left at 4 MB, though [the manual](../docs/sizing.md#between-regions) says to raise them.

| phase | took | limit | half done | 90% and last | computing | sending | disk | stolen | idle | what they waited for, and why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading, with 39 s of founding and 30 of waking | 184 s | 80 s | 177 s | 184 s | 20% | 21% | 3% | 4% | 52% | Each large region took 104,000 to 122,000 actors a second, from its one generator. The last have the most actors. |
| the peak from 60 to 120 s: a commit | 7.7 ms on average | 4 ms | | | 16% | 25% | 2% | 7% | 50% | 6.4 to 9.1 ms by region. The control's medians were 4.1 to 9.4. |
| a call, over the whole peak | p50 18 ms, p99 260 | 6.5 and 20 ms: the control's median figures | | | | | | | | The bench blames slow syncs for 37% of late calls, its generators for 26% and loops for 24%. It names two starved machines above all. |
| CPU | 142 µs a call, and 58 in tunnels | 15 µs | | | | | | | | From 60 to 120 s: host loops 57, store loops with guests and shipping 28, logs 19, applying 6, readers 6. Threads woke 710,000 times a second. |
| the kill, the pause, the power loss: the longest wait | 7.1, 4.3, 3.9 s | 0.9 s | | | | | | | | The longest were tasks. 4,090, 0 and 0 calls failed. |
| a restart after the power cut | 15 s | 4 s | 9 s | 14 and 15 s | | | | | | |
| reading back | 98 s | 20 s | 73 s | 98 s | 22% | 16% | 2% | 8% | 51% | Hosts refused reads as waking too many actors. |

| | the fifth run | the sixth |
| --- | --- | --- |
| players' reads and updates on time | 60%, 43% | 72%, 59% |
| calls a second for each core that Tern used | 6,400 | 7,000 |
| stolen | 13% | 7% |
| windows that the control missed, of 120 | 80 | 41 |
| windows that Tern missed, and those that the control made | 1,062; 343 | 1,128; 745 |

**These machines were sounder, so much of the gain in punctuality may be theirs.** No row is the gain of a change. A window needs 99% on time, so about as many were missed.

**The kill.** The dead node had led the lobby's group in frankfurt. Its successor's shipping fell 3.9 s behind, and took 40 s to catch up. All that left the region waited that long at the gate, so tasks and logins abroad ran out of time.
A connection with a buffer of 4 MB has little to spare over that group's rate, which is the likely cause. That is inferred: the newer [pruned runs](pruned-runs.md) were in use too. It is [T2002](bugs/T2002-calls-fail-in-the-peaks-faults.md).

### Pushed

The load then rose to three times the peak's in 100 s, on the same data, with no fault and no read-back. Frankfurt's and singapore's generators were not ready in time, so only three regions took part.

**Nothing broke.** Near the top they took 800,000 calls a second on 73 cores, which is 92 µs a call, and at least 97% succeeded. In oregon the share on time fell from 70% at 1.5 times the load to 9% at 3 times, and was 88% again 15 s after.
Virginia had under 5% on time from the first half minute, and up to 11% of its calls failed after the surge, while its servers refused far fewer. We suspect its generator, and did not trace it. So the load that breaks a region was not found.

## What stands in the way

| | the measurement | next |
| --- | --- | --- |
| A node has too few calls to fill its beats | 142 µs at 9,600 calls a second for each node, and 92 at 20,000. [No method of Tern's is large](spare-loops.md#where-a-host-loops-time-goes-now) | Fewer, busier nodes. These disks need 63 for the data. |
| The deadline leaves no room for a longer beat | The median call takes 18 of its 20 ms. [A beat of 9 ms](far-beat.md) loses more calls than it saves CPU | Machines whose round trip is under 1 ms. |
| A starved machine keeps its work | One of virginia's lost 3.9 of its 6 cores throughout. Its syncs overlapped about 80% of that region's late calls in two of the faults. It was not named slow for the first 170 s | Judge a machine by its syncs too, and move replicas off it. |
| The lobby's copy | A quarter of all calls, and 46% on time. Its answer waits for a commit of the busiest group | |
| The generators | The bench blames them for 26% of late calls | Two for each large region. |
| Failovers | 3.9 to 7.1 s | [A task needs a dozen turns of a full heir](failover-waits.md), and a new leader's shipping starts cold. |
