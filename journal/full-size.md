# One region at full size, on separate machines

**In short: the busiest region of the peak needs 10 cores, and is late all the same.** A round trip between these machines takes 1 to 2 ms, which
leaves a call almost none of its 20 ms to spare. We found and mended three faults of Tern's that no smaller run had shown. No run passed, and `db48508` was not run beside them.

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

The cause was the network. An idle round trip took 1.0 to 1.8 ms, and the control's median was 5.5 ms. A commit took 6.2 to 7.8 ms. `Cadence` took that for a slow disk and lengthened the beat from 4 ms to 6.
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
A unit test shows the fault and the mend. **The restart was not run again at this size.** The power loss in run 5 also hit the lobby's node, and may have failed its calls for the same reason; its heir also became leader and coordinator, on a machine that was short of a core.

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
- JRaft takes over `SIGUSR2`, which the JVM's flight recorder needs. A recording floods the node's log. That is not mended.
