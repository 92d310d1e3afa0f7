# Runs on many machines

**In short: no row on real machines is met as written.** Growth misses by one window in 865. Peak carries its load with no wrong
answer, but is late. The lobby carried its load until the first kill, and never recovered from it in time; [later runs](hot-lobby.md) do.

| row | target | measured |
| --- | --- | --- |
| `peak.toml`, scale 1, 120 cores | passes | 599,489 calls/s on 29 cores of CPU and no violation; 86% of player calls on time; rules 6 to 9 missed, and the run is void |
| `lobby.toml`, scale 1 | passes | rule 4 violated, rules 6 to 10 missed, and void; on `6b8e6c5`, only rules 7 and 8 missed |
| 250 one-core machines | the same rules | all but rule 7, which missed one window at 98.76% |
| cost of an idle node as the cluster grows | bounded | the median is flat from 15 nodes to 250; the busiest node's is not |
| 1,000 simulated nodes | the invariants hold | met: 100 seeds of 100 |

All three ran again after `aed8cfd`. Growth then missed 35 windows, and peak was [later still](#two-later-runs-which-were-worse).

## The machines

Virtual machines in five sites, with 4 GiB a core, and the workloads' round trips, jitter and loss between sites.
Each region had one generator. What differs from the workload files:

- Traffic is tunnelled through each machine's own cores. That cost about as much CPU as Tern did, and is not in
  the figures for server CPU. Processors differ by up to a factor of two. The machines were shared with other work.
- There was no cap on bandwidth between regions.
- `storage.sync_ms` was added by a preloaded library.
- A power loss during a run was a frozen process, killed and restarted at the fault's end. The final power cut
  dropped unsynced writes only in the growth run. In the others the data did not fit the disk that can do that,
  so rule 5 saw only a kill of every server.

## Peak

| run | commit | servers a region | what happened |
| --- | --- | --- | --- |
| 1 | `fd93717` | 12 of 2 cores, 4 groups | Two directory nodes filled their 8 GiB disks. Stopped at 175 s, carrying the full rate with 72 to 92% on time. |
| 2 | `b463313`, with a wider loader | the same, on a larger disk, `host.linger_us=1000` | Complete; see below. |
| 3 | `aed8cfd` | 6 of 4 cores, 2 groups | Two machines had broken links. Their region was wiped to start without them, and Tern rightly refused the new disks. Abandoned. |
| 4 | `aed8cfd` | the same, 4 in sydney | Three generators were still claiming their heaps at the start, and gave up. No verdict. |

Run 2 made 20,563 calls a server CPU-second, and lost 4.0, 3.1 and 3.1 s to its faults. Rules 1 to 5 held, with 46.6
million actors read back. But 328,146 writes were in doubt, which reached every one of the checker's 16,384 sums, so
across generators writes were only counted and their order was not verified. Over 1% of calls left the
generators more than 50 ms late in at least one window, which voids the run.

| share on time, in the median 5 s | sydney | oregon | singapore | virginia | frankfurt |
| --- | --- | --- | --- | --- | --- |
| calls/s | 47,000 | 88,000 | 141,000 | 147,000 | 165,000 |
| run 2 | 99.78% | 99.47% | 96.18% | 97.79% | 79.82% |
| run 4, with the other three silent | 99.98% | 99.95% | | | |

**The bottleneck was one machine.** The hot lobby's group was led by frankfurt's first node, which also held the
directory. Sampled at 70 s, it sent 68 MB/s, used 87% of a core in Tern and 162% in all, and lost another 32% to the
hypervisor. Its commits took 67 ms, against 5 to 8 ms in other regions, and its pauses for collection reached 194 ms. The
coordinator dropped it and took it back three times before any fault. Most other machines used 40 to 90% of a core in Tern.
From 60 s on, up to 7% of frankfurt's calls failed, and the lobby's confirmations fell 70 s behind.

Since then `configure` puts the directory on a region's last node, and `32d7ff2` ended a loop of failing commits
on a hot actor's host. We did not show that either is the cure. Run 4 suggests that fewer, larger machines do better,
but it had a quarter of the load and a later build, and proves nothing about frankfurt.

### Two later runs, which were worse

Both had 6 servers of 4 cores a region, with 2 loops each and 2 groups, and carried the whole load with no violation seen. As before,
the order of writes across generators went almost wholly unverified.

| commit | beat | player updates on time | median call, ms | server cores | rules missed | calls failed in the three faults |
| --- | --- | --- | --- | --- | --- | --- |
| `029154e` | 6 ms | 54.8% | 16.1 | 35.4 | 7, 8, 9; void | 465,000 |
| `99425a4` | 3 ms, and reads from the nearest replica | 47.6% | 16.5 | 37.7 | 7, 8 | 191,000 |

In the second, three generators were given `--lanes 4` and two were not. `merge` refuses that, so we changed the field in two results.

**These machines were short of their own cores.** The hypervisor took up to 51% as much time from a server as it ran in the first run, and up
to 66% in the second, and 72% from one generator. A call crosses four machines, and waits for each. Sydney, which has a twelfth of the load,
had a median of 12 ms and only 76 to 98% on time; it had had 99.8% in run 2. No older build was run beside these, so we
cannot show that none of the decline is Tern's own.

**What is Tern's own: a failover leaves its actors cold.** In the second run Virginia, on the best machines, had 83 to 96% on time until one
node was paused. It then had 53%, and was back to 83% two minutes later. Each of that node's 1.7 million actors is read from the
store at its next call, and again when its shard goes back. Hosts refused 249,000 calls for waking too many. A new owner could load a shard's
recently used actors ahead, in bulk. That is not built.

### Loading

We expected the directory to take 20 minutes over 46 million claims, since it had done 35,000 a second on one busy
machine. That was the machine. On its own two cores, its applying thread was a third to a half busy.

| calls in flight from each region | cores under the directory | slowest region done in |
| --- | --- | --- |
| 32,768, widening under 0.5 s | 2 | about 260 s |
| 65,536, widening under 0.75 s | 2 | 287 s |
| 32,768, widening under 1 s | 4 | 208 s |

The wider window was a wrong guess. It only lengthened the queue, and sydney, whose claims take longest, was held to
1,200 a second until the others had finished.

## The lobby

These are the first runs. [The hot lobby](hot-lobby.md) has what was changed, and the runs since.

Three servers a region, of 4 cores and 2 loops; virginia's had 6 cores in run 1 and 8 after.

| run | commit | what happened |
| --- | --- | --- |
| 0 | `fd93717` | The generators were not ready in time. No calls. |
| 1 | `fd93717` | Virginia served nothing for 20 s after its kill, nor singapore's copy after its own. The backlog never drained. No results were collected. |
| 2 | `37f7aa5`, with the directory moved | One generator was not ready. Virginia failed as in run 3. Stopped at 235 s. |
| 3 | `aed8cfd` | Complete, and `UNSAFE`. |

In run 3, from 40 to 80 s, all 750,000 updates a second were accepted, and each 5 s had 98.5 to 99.9% of calls on
time. The sequencer cleared the backlog of the slow storage at 1.05 million a second. Then:

- **The kill left no quorum for 17 s.** The group logs 100 to 140 MB/s. One follower took about 50, and was being
  sent a snapshot before any fault had begun. When the leader was killed, it was half of what remained. We do not know whether
  its link or the path for catching up was the limit.
- **The sequencer never regained its speed.** It went back to its restarted node, which no longer led the group, and
  ordered 130,000 to 290,000 a second for the rest of the run. Sampled afterwards at 480,000, its loop was 34% busy,
  while it committed 115 MB/s, or 245 bytes an update, at 61 ms a commit. The limit is the bytes through one group.
- **So 135 million updates had no verdict 30 s after the end**, which violates rule 4. They were still being ordered
  two minutes later. We saw none lost, but did not follow them to the end. Rules 1, 2, 3 and 5 held, though 87 million
  observations were too old to verify.
- **Virginia's generator stalled from 185 to 300 s**, offering nothing. It began with the partition, in runs 2 and 3
  but not in run 1, and we did not find why. So those runs do not show that a cut-off region serves at this rate.
  Singapore's generator stalled in the stampede.
- Singapore's copy, killed with 3 million updates queued, answered again after about 8 s. In run 1 it took 20.

After run 1 we guessed that the follower was merely unlucky: that it had fallen behind in the slow storage, and the log was
cut past it during each snapshot. A leader now keeps its log for a follower that still answers. In run 3 that let the
follower go on from its snapshot, and it did not help: a follower that is slower than the writes never catches up. Either
the leader must slow down for it, or an update must cost fewer bytes.

## Growth

`peak.toml` at scale 0.05 (30,000 calls/s, 2 million live actors), on `aed8cfd`: 50 one-core machines and 16 groups
a region, each with a 1 GiB heap. It was run once. All were ready about 15 s after they were started.

There was no violation, and order was verified for 99.7% of actors after a real power cut. Every op was at least 99.7% on
time overall. The faults cost 0.03, 0.06 and 0.13 s. **Rule 7 missed one window of 865:** 98.763% of 1,051 logouts from
virginia, at 60 to 80 s, just after the warm-up. We did not find the cause. It made 1,584 calls a CPU-second, since at
120 calls/s a node there is nothing to batch.

Median for each node, with the highest in brackets, over 15 s. Both idle clusters were empty, and a minute old.

| | 15 nodes, idle | 250, idle | 250, under load |
| --- | --- | --- | --- |
| CPU, % of a core | 2.9 (5.9) | 2.8 (5.9) | 6.9 (40) |
| packets sent a second | 118 (205) | 103 (923) | 768 (2,438) |
| kB sent a second | 14 (20) | 9 (83) | 140 (11,800) |
| connections | 36 (44) | 31 (235) | 124 (389) |

The median is flat. The highest grows with the region, as a coordinator hears from every host. Under load, connections
grow too, since an actor may call any other in its region.

### Again, with deputies

The same on `e3de42e`, once. Two machines had broken tunnels, so their nodes were stopped after loading and 248 ran.
The final power cut was only a kill.

There was no violation, and no host was dropped but for the faults. **Rule 7 missed 35 windows of 865**, the worst at 97.8%, which is
worse than before. Each op was 99.4% on time or better overall. Of the 35, 21 were in virginia, where one sample showed the hypervisor taking
0.45 cores from the generator, and 0.22 and 0.11 from two leaders of groups. Commits had also moved from 4 to 6 ms apart, and the median call from
5.6 to 7.3 ms. We cannot say which of the two it was. The faults cost 0.13, 0.21 and 0.19 s.

| median (highest) | 250, idle, before | now | under load, before | now |
| --- | --- | --- | --- | --- |
| CPU, % of a core | 2.8 (5.9) | 3.1 (6.3) | 6.9 (40) | 11.1 (23) |
| packets sent a second | 103 (923) | 103 (430) | 768 (2,438) | 749 (2,032) |
| connections | 31 (235) | 15 (91) | 124 (389) | 124 (387) |

The idle cluster was measured after 85 s and not 60, by when the connections of its start have closed, so part of the fall in connections is
not the deputies' doing. Three nodes a region still had 62 or more. They hold the store's first group, to which every store node reports once a
second. That grows with the region, and is not mended. Under load, the directory's nodes have the most.

## The simulator

On `f29f5d4`, seeds 1 to 100,000 all passed. `--counters` shows that 8,474 of them reached the rarest branch that any
did, a pointer inherited by an heir. None reached a deferred or shed call, a state too large, or an unsubscription.

`tern sim --nodes 1000` keeps a seed's troubles, and multiplies by 40 its actors, its calls, and the nodes that one
fault strikes. Seeds 1 to 100 passed on the same commit, with each of the 19 faults in at least 21 of them. Five at a time
did not fit a heap of 6 GB, so 40 of them were stopped, or ran out of memory, and were run again with more.

## What the tools lacked

- A meter died with its machine's power, and took its readings along. It now saves each second, and carries on.
- A generator that misses the start gives up, and the others spoil the loaded cluster. That cost three runs. Claiming
  a 16 GB heap took a fresh machine over 40 s, so choose a start two minutes ahead.
