# Large saves that do not hold up a group

## The problem

A hot lobby shares its store group, and so one log, with a region's players. On one machine that is harmless: `687bd790` passed `lobby.toml` at 0.5
on 32 cores. On separate machines the players of the lobby's home region were late, with no fault, and with no stall in any node's log.

We cut two regions out of `lobby.toml`, with its lobby of 1 MiB. The home region had three servers and a generator, each on a virtual machine of 6 cores, and made 150,000 of the
lobby's updates a second beside 11,000 other calls. That is its load at scale 1. The other region, whole on one machine of 8 cores, made 225,000, so the sequencer had half of its
load at scale 1. Syncs had the workload's added delay, settings were the defaults with two loops, and the link between the regions had no added delay.
A run had 70 steady seconds, no fault and no read-back. Traffic between these machines is tunnelled through their own cores.

Temporary log lines for every slow commit, check, sync and apply showed the cause. Six or seven times a second, the sequencer or the home region's copy saved the whole state.
Such a commit of 1.2 MB took 14 to 22 ms, mostly on its way to the two followers. Every host's commits and checks of that moment waited behind it.
With a state of 128 KiB and nothing else changed, the late calls all but vanished.

## What was tried

| build | change | `player_read` on time | `player_update` on time | windows missed, of 211 | confirmed p99, ms | most steal on a machine, cores |
| --- | --- | --- | --- | --- | --- | --- |
| old | none; a profiler was started in mid-run, which spoiled 10 s | 82.7% | 82.2% | 63 | 1,327 | 0.37 |
| old | none, but profiled throughout | 96.6% | 96.0% | 50 | 713 | 0.09 |
| old | a state of 128 KiB, to find the cause | 99.7% | 99.7% | 9 | 434 | 0.63 |
| old | the kernel's CUBIC in place of BBR | 93.8% | 93.0% | 51 | 737 | 1.09 |
| old | the lobby on a node that does not lead | 94.4% | 92.8% | 45 | 741 | 0.88 |
| new | staging alone | 96.5% | 96.3% | 44 | 619 | 0.55 |
| **new** | **staging and even ordering** | **99.6%** | **99.6%** | **0** | 717 | 0.19 |
| old | none | 98.7% | 97.7% | 54 | 721 | 0.43 |
| **new** | **staging and even ordering** | **99.5%** | **99.5%** | 10 | 733 | 0.05 |

Each row is one run, in the order made, and the shares are of both regions' calls. The last new run's ten misses were all of one second in which the control stalled too.
Three of the runs had a server that lost much time to its hypervisor, so they show only that those changes were no cure.

## What was built

**A large state is staged** (`core.shard.StagedValue`). It goes to the store ahead of its save, 128 KiB with each commit, under a key that nothing reads. The save then
carries only the header, with a new operation that has the store add the staged bytes. What is stored is the same as before, and changes in one batch as before, so
loading, backups and handovers know nothing of it. If the state has changed meanwhile, it is saved the old way and the pieces are deleted.

| other ways to spread a save | why not |
| --- | --- |
| Store a large state as several rows | Every reader of an actor would have to gather them: loading, backup, restore and bequests. |
| Cut any large commit into pieces in the store's adapter | A loop's commits are confirmed in order, so all its other shards would wait for the last piece. |
| A group for the hot actor | Shards map to groups by number, and a group of its own needs groups that can be split. |

**Updates are ordered at an even rate** (`OffloadedOrdering`). Staging alone did not help. Ordering must stand still while the state is staged, and the updates that gathered meanwhile then left as
1.3 MB of verdicts in two or three commits: the same burst in another place. Now the sequencer orders what waits at the rate that would clear it in 80 ms. A long backlog is ordered as fast as before,
and its saves are not staged.

**The sequencer saves a large state every 350 ms, and a copy waits at most 300.** It had been 250 and 400, so that over a third of the pushes were never shown, and the others
waited for the copy. That pays for the time that staging and even ordering add to a confirmation. It was not measured alone.

The new operation is in the log, so the wire and disk formats rose to 3. Each replica now walks a commit once more, to read what is staged before it writes. That cost was not measured.

### Through faults, on machines that are too small

The same two regions, with a slow disk, a kill and a partition, ran whole on single machines, with the read-back after a power cut. No run had a violation.
All missed rules 7 and 8, mostly by the generator's lag, and most were void, so they compare only how the sequencer keeps up. The new builds also hold other changes of the same day.

| machine, updates a second | build | confirmed p99, ms | resolved in time after each fault |
| --- | --- | --- | --- |
| A and B, 6 cores, 150,000 | old | 807; 823 | all |
| the same | final | 668; 651 | all |
| C and D, 6 cores, 150,000 | staging even beside a backlog | 786; **8,094** | all |
| D | final | 1,032 | all |
| E, 8 cores, 285,000 | staging even beside a backlog | 11,600 | 97.8% |
| E | old | 13,304 | 89.8% |

D was starved in its first run, where the control missed 15 windows of 16. But staging takes eight turns of the loop, which on a loop that is behind is a long time
without ordering. So a state is no longer staged while the updates that wait are over half of those that the save would hold. The first table was not run again after that, nor with the beat of 6 ms that came meanwhile.

## Wrong guesses, and what was not built

- **The apply thread.** The plan had the leader reply before it applies. But in a run of 70 s, the leader had 2 to 5 applies of over 2 ms, the longest 8 ms, against
  hundreds of commits of over 15 ms. (The spoiled first run had 31.) There was nothing to gain, so it was not built.
- **The leader's node.** Moving the lobby off it did not help, since the burst passes through the leader wherever it comes from. With three nodes, the lobby's host is a replica either way. Nothing yet keeps the two apart,
  and a leader whose loop lags does not hand over.
- **The collector.** The hot node paused for about 5 ms every 3 s.

## What is left

**`lobby.toml` at scale 1 on five sites was not run** until [later](full-size.md#the-lobbys-backlog-never-drained), when the guess that follows proved wrong. At half its rate the node that both led and held the lobby sent 100 MB/s, and these machines' tunnels carry about 190.
So scale 1 is likely to need the lobby and the leader on different nodes. We tried 650,000 updates a second with two far regions on one machine, which could not make that load, so those runs show nothing.
A push still carries a large state as one message to each region, and a single-instance actor's large snapshot is not staged.
