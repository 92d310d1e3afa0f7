# At full size, on separate machines

**In short: the busiest region of the peak needs 10 cores, and is late all the same.** A round trip between these machines takes 1 to 2 ms, which
leaves a call almost none of its 20 ms to spare. We found and mended three faults of Tern's that no smaller run had shown. No run passed, and `db48508` was not run beside them.

Then the whole workloads ran [on five sites](#five-sites). The peak gave no wrong answer and was very late. **The lobby was `UNSAFE`:** 31 million updates had no verdict in time.

## The load and the machines

We cut frankfurt out of `peak.toml` at scale 1: 28% of the actors, sessions and rates, no remote calls, and all 150,000 updates a second of the hot lobby.
That is 277,000 calls a second on 11 million live actors. In the whole workload only 42,000 of the lobby's updates begin in frankfurt, and the rest arrive in batches.
The cut keeps the three faults and their times, but deals them all to this one region. For a rolling restart they are replaced by SIGTERM to one zone, of two nodes, every 40 s from 120 s.

Six servers of 6 or 7 cores, 39 or 40 in all, held two store groups. Two more machines made the load. All were virtual, with 4 GiB a core, and their network is tunnelled through their own cores.
Settings were the defaults, but for heaps of 9 or 10 GiB, `store.memory_mib = 1536` and the loops. The bench's fault shim added the workload's sync latency, to the control too.
It also made the power losses, by undoing unsynced writes, after which we emptied the page cache. A run takes ten minutes, two of them to load.

## The runs

| run | build | loops | faults | what happened |
| --- | --- | --- | --- | --- |
| 1 | `687bd790` | 3 | the three | One follower was still fetching snapshots when its leader was killed, so half the region had no quorum. We stopped it. A profiler spoiled the steady part. |
| 2 | `687bd790` | 3 | none | With the machines as they came, 92 to 98% of players' updates and reads were on time in each window, on 9.7 cores. |
| 3 | with the mend to snapshots | 3 | the three | As run 1. A fifth of all calls failed for 33 s after the kill, and a sixth during the pause. |
| 4 | the same, changing the beat every 20 s | 2 | none | [Below](#the-beat-across-machines). The control missed no window. |
| 5 | `a6553e8b` and a first form of the shorter beat | 2 | the three | Three machines each lost 1.4 cores or more to their hypervisor, and only 62% of updates were on time before any fault. Void, with no violation. The kill failed 9 calls, the pause 7 and the power loss 842,197; the longest waits were 2.1, 2.8 and 8.1 s. |
| 6 | `00c73245` with both mends | 2 | rolling restart | No calls: the generators needed 38 s to get ready, and had 30. A generator can now be told its start once it is ready. |
| 7 | the same | 3 | rolling restart | No violation, and 171,074 calls failed, [for one reason](#one-loop-inherited-243-shards). Before the restart 85 to 94% of updates were on time, and after it 84 to 89%. |

Runs 6 and 7 had four new machines. In run 7 a commit took 9 ms and the control's median was 7.4 ms, against 7 and 5.3 in run 4, and two servers lost 0.4 to 0.8 cores to steal. The control missed no window, so those misses
are not the machines' alone. **So the shorter beat is shown only by run 4,** since no later run had machines as good. The order of writes was verified for 99.98% of actors in run 5, and 99.95% in run 7.

## The beat across machines

In run 2 hardly anything stalled. Each node had one collection in 10 s, of about 10 ms, and over half of every machine was idle. Yet reads were as late as updates, though they wait for no sync.

The cause was the network. An idle round trip took 1.0 to 1.8 ms, and the control's median was 5.5 ms. A commit took 6.2 to 7.8 ms. `CommitPacer` took that for a slow disk and lengthened the beat from 4 ms to 6.
Only one fence check is in flight at a time, so a check that outlasted the beat missed the next one, and a read could wait two beats before its own check began.

Run 4 tried each remedy for 20 s, between spells of the old behaviour. Each figure is the share of players' calls on time in one window of 10 s. In the other rows a check that has missed its beat leaves at once, unless reads ride on commits.

| beat | what else | reads, % | updates, % | server cores |
| --- | --- | --- | --- | --- |
| as it was, 6 ms | | 96.3, 97.5, 97.5, 97.3, 98.0, 98.1 | 96.8, 97.8, 97.2, 96.9, 98.1, 98.3 | 8.7 to 9.2 |
| 4 ms | | 99.0, passed | 98.6, 98.5 | 8.9, 9.1 |
| **3 ms** | | passed twice | 98.8, 98.9 | 9.4, 9.0 |
| 2 ms | | 99.0, passed | 98.7, 98.7 | 9.5, 9.3 |
| 4 ms | the leader gathers nothing, and its gap is 1 ms | passed, 98.3 | 98.7, 97.5 | 10.0, 10.0 |
| 3 ms | the same | 98.7, 98.6 | 98.0, 97.4 | 9.2, 10.1 |
| 2 ms | the same | passed twice | 98.7, 98.8 | 10.7, 11.1 |
| 3 ms | the leader gathers nothing, and confirms each check at once | passed twice | 98.4, 98.0 | 9.3, 9.9 |
| 3 ms | reads always ride on commits | 98.5, 97.4 | 98.5, 97.4 | 10.2, 9.3 |
| 2 ms | they ride; no gathering, and a gap of 1 ms | 98.5, passed | 98.4, passed | 9.5, 9.4 |
| 3 ms | they ride; no gathering and no gap | 98.4, passed | 98.4, 99.0 | 10.1, 10.4 |
| 2 ms | they ride; no gathering | 98.3, 97.8 | 98.3, 97.8 | 10.7, 11.0 |

The two figures of 99.0 were just under it. The last 40 s are left out: merges then read 180 to 270 MB/s from two disks, and 4 ms and 6 ms both had 94 to 97%.

A commit took 6.8 to 7.8 ms whatever the leader did, so we left the leader alone. **The beat is now halved, though not below 3 ms, while fence checks take 3 to 12 ms.** A check needs no sync,
so it tells a long way from a slow disk. On one machine the beat stays as it is set. The default was then 6 ms, and [is 4 again](wake-ups.md#the-beat-went-back-to-4-ms), so distant replicas get 3. Longer checks mean overload, which more commits would make worse.

## One loop inherited 243 shards

In run 7 the first and third zones restarted with no call failed in the generator that we watched. The second held the hot lobby. Afterwards one loop had opened 243 shards, where a fair part was about 30, and it refused calls for 15 s.
All the refusals for overload that the surviving nodes had counted were that loop's.

`Balancer` deals a lost host's shards out in order, one stretch to each heir. The lobby's shard outweighed any stretch, so heir after heir took nothing, and the last got all that followed it. A hot shard is now placed first, and by itself.
A unit test shows the fault and the mend. The restart was [run again on five sites](#the-rolling-restart). The power loss in run 5 also hit the lobby's node, and may have failed its calls for the same reason; its heir also became leader and coordinator, on a machine that was short of a core.

The restart would have missed 99% on time all the same. A zone's shards move in about 2 s and their actors are cold, so even the first zone's restart left 84 to 88% of all calls on time for 30 s. A minute after the last, the bench still blamed cold reads for four late calls in five.

## A follower that falls behind

While loading, a leader sent 190 MB/s, which seems to be all that its tunnel carries. The group then goes at the pace of its faster follower. In runs 1, 3 and 4 the other fell so far behind that it needed a snapshot of up to 8 GB.

- **It was sent a snapshot that the leader was about to replace.** When a snapshot ends, JRaft drops the log up to the one before, and no longer knows that one's term. So the follower fetched everything
  again, and in run 1 it never caught up. A leader now offers no snapshot while it is taking one, and takes none while one is wanted.
- **Chunks of 4 MiB went at 60 MB/s,** and the receiver began a marking of its heap every 3 s. Within a region they are now 768 KiB, and went at about 110 MB/s.

That was not enough in run 3, where the log outgrew its share of the free disk and was cut anyway. Since `00c73245` the log is kept longer for a follower that answers. From run 5 on we also held the loader back while a follower lagged, which was needed only in run 7, for 35 s.

We did not make a leader slow down for its slowest follower. Under a load that does not wait for answers, one slow disk would then overload the whole group.

## Wrong guesses, and what we left

- We expected long collections with two million actors on a node. They took 6 to 12 ms, and up to 26 beside a failover.
- A steady spin on all cores showed no steal on machines that lost a whole core a few minutes later. Steal here seems to come from waking halted cores, and it moves from machine to machine.
- In parts of run 2 we let idle cores poll before halting. Polling for 0.2 ms gained about one point, which the run's drift could also explain. Polling for 2 ms left only 60 to 70% on time. No other run used it.
- JRaft takes over `SIGUSR2`, which the JVM's flight recorder needs. A recording floods the node's log. That [has since been mended](bugs/S15-marks-and-a-signal.md).

## Five sites

Three runs of `92cea2f1` at scale 1, each made once: `peak.toml`, `lobby.toml`, and the peak with the rolling restart of run 7 in place of its faults.

### How the workloads were applied

- The peak had six servers of 6 cores in each site, 180 cores in all, with heaps of 9 GiB and two store groups a region. The lobby had three in each site and one group: 8 cores and 16 GiB of heap in virginia,
  and 6 and 12 elsewhere. Each site had one generator of 8 cores. Settings were the defaults, but for three loops and `store.memory_mib = 1536`.
- The network between the machines gave the workloads' round trips, jitter, loss and bandwidth. It shares a link's bandwidth equally among busy machines, which is harsher than one link.
  It also made the lobby's partition, which began and ended within half a second of its times. TCP's buffers could grow to 32 MB.
- Sync latency, slow storage and power losses came from the bench's fault shim, as above. So did the final power cut of all servers.
- Heaps were fixed, and touched at the start. The loader was held while a follower lagged, for at most 47 s in a region.
- **The machines were bad, and that spoils every figure for lateness.** All but two showed under 2% of steal in a test before the first run, and we kept those two. Under load, most lost more. Between runs we
  replaced four of the worst and gave the lobby the best, which did not help, since steal moves about.

### Results

| | peak | lobby | rolling restart |
| --- | --- | --- | --- |
| verdict | `MISSED` | **`UNSAFE`** | `MISSED` |
| rules 1, 2, 3, 5 and 6 | held | held | held |
| rule 4, receipts | held | **30,805,350 without a verdict** | held |
| rule 7, windows missed | 719 of 1,279 | 418 of 762 | 459 of 802 |
| rule 8, checks missed | 5 of 6 | 4 of 6 | 1 of 2: bystanders on time |
| rule 9, resolved after faults | held | 78.3% after the partition | held |
| rule 10, overload | nothing to judge | 2 of 3 missed; 15.3% at worst | nothing to judge |
| the control's windows missed | 33 of 120 | 48 of 130 | 43 of 120 |
| Tern's missed windows that the control missed too | 214 of 741 | 170 of 436 | 224 of 463 |
| players' reads and updates on time | 57.3%, 48.9% | 68.7%, 62.5% | 59.6%, 52.7% |
| the hot lobby's updates on time | 98.5% | 93.8% | 94.9% |
| confirmation, p99 | 668 ms | 59,769 ms | 672 ms |
| calls a second | 602,192 | 787,082 | 603,148 |
| server cores used | 47.5 | 17.9 | 46.9 |
| calls a CPU-second | 12,683 | 44,084 | 12,871 |
| cores that the servers' tunnels used besides | 17.4 | 7.4 | 16.9 |
| cores stolen from all servers, and from the worst, on average | 15.5, 1.6 | 7.6, 1.0 | 12.0, 1.8 |
| actors whose order of writes was verified; for the rest, only the number | 99.97% | 4.89% | 99.99% |

| run | fault | calls failed | longest wait, s |
| --- | --- | --- | --- |
| peak | kill in frankfurt | 215,946 | 10.2 |
| | pause in virginia | 20,717 | 8.3 |
| | power loss in singapore | 2,953 | 7.1 |
| lobby | slow storage in virginia | 70,970 | 7.0 |
| | kill in virginia | 104,611 | 2.1 |
| | partition of virginia, whose time includes the next fault | 1,283,115 | 6.2 |
| | kill in singapore | 649,698 | 5.1 |
| rolling restart | frankfurt, a zone every 40 s | 21,447 | 7.2 |

| run | what the bench blamed, over all missed windows |
| --- | --- |
| peak | stolen CPU 35%, cold reads 22%, lagging loops 19%, slow syncs 14%, the generator's lag 5% |
| lobby | calls that failed outright 54%, most of them the updates without a verdict; stolen CPU 19%, the generator's lag 16%, cold reads 9%, lagging loops 2% |
| rolling restart | stolen CPU 43%, the generator's lag 35%, lagging loops 8%, slow syncs 8%, cold reads 2%. Two generators lost 2.6 and 1.7 cores |

### The peak

It was late before any fault: from 60 to 120 s, 34% of players' updates were on time in frankfurt, and 56 to 75% elsewhere. A commit took 11 ms on average, against 7 in run 4, while most machines were
a third to a half idle. The control passed in most windows outside frankfurt, so **the machines do not excuse all of it**. But its median was 6 to 9 ms there, and an update takes more steps than its write does.
[Earlier runs on 120 cores](scale.md#peak) used 29 to 38 cores. One had 86% of players' calls on time, and two with much steal had about half, as here. Those were other machines, so we cannot say how much of the difference is the build's.

The faults cost far more than in run 5, except the power loss.

- **The kill** hit the node that held the hot lobby and led a group. The lobby's heir refused 204,000 attempts for overload in the first 10 s. The new leader was losing 1.7 of its 6 cores, and
  its readers waited longer for a core than they ran. Attempts timed out on every node, and the 99th percentile stayed over a second for 17 s.
- **The pause** was noticed in a second. Four of the five heirs then refused 49,000 to 64,000 attempts each. One group's leader was losing 0.6 cores, and its readers too waited longer than they ran.

Loading 46 million actors took 7.5 minutes, and reading them back after the power cut took 103 s.

### The lobby's backlog never drained

Until the kill at 130 s, the sequencer shared a node with its group's leader. It ordered all 750,000 updates a second, and cleared the backlog of the slow storage at 1.2 million. The kill put the two on different nodes,
where they stayed.

| seconds | offered, a second | ordered, a second | the sequencer's loop committed, MB/s | its commits took, ms | those of another loop of its node, ms |
| --- | --- | --- | --- | --- | --- |
| 40 to 80, beside the leader | 750,000 | 750,000 | 45 | 11 to 15 | 10 to 15 |
| 100 to 120, the same, catching up | 750,000 | 1,220,000 | 65 to 66 | 15 to 34 | 14 to 23 |
| 140 to 180, apart from the leader | 750,000 | 713,000 | 41 to 49 | 145 to 490 | 24 to 40 |
| 250 to 300, after the partition | 750,000 | 716,000 | 38 to 50 | 549 to 868 | 33 to 35 |
| 300 to 330, the stampede | 1,500,000 | 493,000 | 37 to 41 | 906 to 1,103 | 37 to 41 |
| 330 to 360, the drain | none | 987,000 | 44 to 46 | 414 to 494 | |

So the 36 million updates that the partition left never became fewer, and the stampede made them 65 million. Nearly half were still waiting 30 s after the end, which violates rule 4.
They were still being ordered when the power was cut, and a minute after the restart no node reported a backlog of over 20,000. We saw none lost, but nobody inquired with their receipts.

**The limit seems to be the one connection from the sequencer's loop to the leader.** It carried about 45 MB/s whatever waited, which is just what the steady load needs. Another loop of the same node had its commits back from the same leader in 24 to 41 ms.
In the drain, the loop was 24% busy and the ordering thread 59%. A bare TCP stream between other machines of one site carried 53, 72, 80 and 188 MB/s in four tries, beside a bulk load. We did not measure that pair.

**This is worse than [`6b8e6c5`](hot-lobby.md#at-scale-1-in-five-sites),** which ordered up to 2.3 million a second and missed only rules 7 and 8. It ran on other machines with no cap on bandwidth, and we did not run it again, so a regression is not ruled out.
We first suspected the even ordering that came since. But a long backlog does not wait for it, and it would not make commits slow.

None of these is mended:

- Nothing moves a hot actor and its group's leader together. [We had expected](staged-saves.md#what-is-left) that scale 1 would need them apart.
- Regions went on accepting updates that could not be ordered for a minute.
- The backlog was not drained fairly. From 330 to 380 s virginia's own fell from 12.7 million to 10.9, while oregon's and frankfurt's fell from 12.6 million to nothing.
- Singapore's copy was killed with about 3 million updates queued, and its heir refused most calls for 5 s.

### The rolling restart

**The mend to `Balancer` holds for the case that it was made for.** When the lobby's zone restarted, its heir opened that one shard and the other eleven loops 28 to 38 each. No loop refused a call for overload.
In all, 21,447 calls failed where run 7, on other machines, had 171,074, and the calls that touched frankfurt met the 99.5% that run 7 missed. Each node stopped in about 3 s, and was ready 4 to 7 s later.

Two bursts of refusals remain, both for waking too many actors:

- The lobby's heir was in the third zone. When that restarted, two loops opened 82 and 73 shards and the rest at most 27, and one of the two refused 32,000 attempts. We did not find why the shares were uneven.
- From 230 to 250 s a restarted node refused 88,000 attempts as it took its shards back. It was losing half a core, and compiling and merging besides.

Frankfurt's control missed no window, yet only 51 to 59% of its players' updates were on time before the restart, and 61 to 66% after it.
