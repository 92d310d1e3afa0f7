# What a failover waits for

The aim is that calls to a lost node's actors succeed within 1 s of a kill, and within 1.2 s of a pause or a power loss. A pause of 600 ms
must still move nothing, and a copy that is cut off must still fall silent before its successor speaks. **For silent faults the aim is not met, and for kills only on a machine with CPU to spare.**
This page says where the time goes, what was removed, and what is left. [A later page](warm-takeover.md) shortens the wait for the backlog, and has newer figures.

We used `failover.toml` at its scale of 0.06, with its faults replaced by six, 18 s apart: a pause, a kill and a power loss, twice. A temporary patch
logged each step and the slow calls. Each run had a virtual machine of 8 cores for six nodes and the generator. Machine A was nearly
saturated by that, and B had a little to spare. The faults are so close that an heir has often run for only 10 s, which is harsher than the file.

## One timeline

A pause of the node that was a host, the coordinator and the group's leader, on `59c08414` and machine A, in ms from the fault:

| step | at |
| --- | --- |
| The group has a new leader | 494 |
| The hosts have found it | 544, 562 |
| A host stands for coordinator | 704 |
| It has fenced the system shard and read it | 769 |
| It drops the lost node | 852 |
| The heir fences its 510 shards | 870 |
| It has read what each must resume | 1,009 |
| The last slow call is answered | about 2,800 |

We had expected waits in series, and backoffs. There were few. The store's election is over before the coordinator's begins, fences take about 5 ms, and clients have
the new routes within 10 ms of the hosts and send again at once. **Most of what exceeds 0.9 s is an heir working off the backlog, all of it for cold actors.** The longest wait
followed the number of shards on the busiest heir: 1.0 to 1.5 s with about 245, 1.4 to 2.5 s with 300 to 370, and 1.9 to 3.2 s with about 500.

## What changed

**Deadlines are met when they fall due.** A silent host was dropped at the first 100 ms tick after its 800 ms, and a silent coordinator after three such roundings. Now a host is
dropped after 840 ms exactly, and a coordinator after 860. Exactly 800 would leave nothing for a pause of 600 ms that begins just as a heartbeat is due.
In virtual time every shard is served within 890 ms of a pause, which the old code missed under all eight seeds of the test. From standing to dropping took 83 to 172 ms, and now takes about 50.

The roundings had a use that nobody had written down. A candidate last heard the coordinator up to 200 ms before a cut, and the coordinator's copies serve for 750 ms after it. With
the roundings gone, the successor could speak 680 ms after the cut. So the host that is next in line sends heartbeats every 100 ms, and the planted bug `next-in-line-beats-seldom` takes that out.
Leases have since made that patch harmless ([T4](bugs/T4-planted-bugs-that-nothing-catches.md)).

**A new coordinator knows the loads.** It placed its predecessor's shards before any host had reported, and so by their number. A host with few shards because one of them is hot
then got all the rest. Hosts now greet a new coordinator with their last sample, and a shard that nobody has reported counts as the median.

**Heirs share equally.** Filling the lightest hosts to one level gave everything to a node that had just returned, whose code is not yet compiled. That grew worse
once such a node took its shards back slowly. Now each heir takes an equal part, unless that leaves the others more than 35% above the level, or [the median](commit-hops.md#a-failover-at-full-size).

**Connections abroad are kept open.** A host spoke only to those abroad that share its shards. After the first failover of one run, a host abroad learned of the heir 200 ms after its neighbours, which
is two round trips, as opening a connection takes. Each host now pings every host of a region of up to 40, once in 15 s. We did not measure this by itself.

**A burst of scans is spread.** An heir begins with one scan for each shard, and up to 256 went in one message, to one reader thread, which took 20 to 110 ms. Now 32 do.
The first shards open sooner. We saw no clear gain for the last.

**A node that has returned is handed no leadership for a minute.** These runs have one group, whose leader never moves by choice, so this is reasoned and not measured.

**A lost append is noticed at the next heartbeat.** The leader gave it 15 s, since it could not tell it from one that waits for a slow disk. The follower now says, after each heartbeat, which is the
oldest append that it has yet to answer.

## Runs

The longest wait of each fault, in seconds. In the first four runs the busiest node was hit. In the others the first three faults hit the group's leader, and the last three the coordinator.
The later builds hold other changes of the same day too. One of those leaves a hot shard with its heir, so the victims differ: on `59c08414` every second one held the hot lobby and only about 150 shards.

| build | machine | pause | kill | power loss | pause | kill | power loss |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `59c08414` | A | 1.46 | 1.10 | 1.52 | 1.27 | 0.54 | 1.15 |
| `59c08414` | B | 1.44 | 0.54 | 1.07 | 1.16 | 0.54 | 1.03 |
| exact deadlines | A | 1.77 | 0.96 | 1.36 | 1.48 | 0.66 | 1.34 |
| exact deadlines | B | 1.55 | 0.64 | 1.22 | 1.47 | 0.48 | 1.42 |
| `59c08414` | A | 1.25 | 1.12 | 1.35 | 2.67 | 1.00 | 2.15 |
| `59c08414` | A | 1.24 | 1.20 | 1.35 | 2.15 | 0.86 | 2.31 |
| `59c08414` | B | 1.75 | 0.68 | 2.15 | 1.52 | 0.85 | 1.30 |
| `59c08414` | B | 1.69 | 0.64 | 2.21 | 1.41 | 0.56 | 1.16 |
| and connections and scans | A | 1.46 | 0.95 | 3.83 | 5.08 | 0.87 | 4.29 |
| the same | B | 1.34 | 0.61 | 2.52 | 3.21 | 0.61 | 2.83 |
| and loads known | B | 1.22 | 0.68 | 1.52 | 2.44 | 0.63 | 2.08 |
| and equal shares | A | 1.69 | 1.38 | 2.57 | 2.61 | 1.38 | 6.69 |
| the same | B | 1.11 | 0.61 | 2.43 | 2.20 | 0.80 | 1.90 |
| the same | B | 1.20 | 0.96 | 2.65 | 2.65 | 0.59 | 2.09 |

**These runs show no gain over `59c08414`, and the later silent faults are worse.** Each of the later victims held 400 to 600 shards, and its main heir had restarted 10 s before. Equal shares moved only
about a fifth of them to the other survivor, which held the hot lobby. On machine A the builds with slow returns failed up to 12,094 calls in one fault, where `59c08414` failed 41 at most. On B the last build failed 13 at most.
No run whose verdict we read had a safety violation. Of those, only the one with loads known passed.

In the fault of 6.69 s two hosts stood for coordinator within 14 ms, and the shards were placed 0.8 s late. The first in line now has fresher word of the coordinator than the second, by up to a heartbeat,
which can use up the 160 ms between their turns. The second therefore waits 100 ms longer. That change is not in any run above. We wrote a test for the race, could not make it fail in virtual time, and did not keep it.

Like runs differ by more than the exact deadlines could gain, and the first four were no better with them. Those also logged every slow call, which itself cost time.

## Not done

- **Heartbeats every 100 ms for all, and a limit of 740 ms,** would gain 100 ms at worst and 50 on average. It doubles the heartbeats, and leaves less room for TCP to send a lost packet again.
- **Loading during the silence.** From 450 ms on the coordinator suspects the host, and the heirs could already be reading its hottest actors. That is where the rest of the time is.
- **Handing over when the leader's loop lags, and replying before the apply,** were not tried.
- A kill takes 110 to 230 ms to be noticed, and up to 490 if it hits the coordinator. We think that this is the time that the kernel takes to close a large process's sockets.
- One write that was under way before a power loss took 2.5 s, with an answer in doubt on the way. We did not trace it.
- If the lost node led the directory, the hosts found its new leader after 1.9 to 2.9 s. The first use of a new name waits for that.

## Waits of three to five seconds

At full size the longest waits in a kill, a pause and a power loss were 4.8, 3.2 and 4.5 s, and all were tasks. The bench counts a call's wait over all its retries. In the runs below that kept up with their load, each attempt was answered within 2 s.
We found two causes, each of which gives such waits on one machine. **The first is mended, and the second is not.** Which of them the run at full size met is not known.

### A holder's node falls silent

A lost node may also lead a guest's group. The shipper in the other region bore its silence for 2.5 s, since a slow link looks the same, and then needed two round trips to find the new leader. Its gate was shut meanwhile,
and tasks and first reads of shared actors wait there. After 3 s the region also gave its standby up, and began a new term.

`GuestLeaderSearch` now begins after 400 ms. It asks the holder's other nodes, every 100 ms, to log an entry that changes nothing. Only a leader can, so a slow leader is never left on a rumour. No message is new.

`failover.toml` at scale 0.001 with standbys, twenty times its tasks, and five pauses of 5 s of the same nodes in turn. Once each, on four cores of a busy machine.

| | the longest wait in each pause, s | standbys given up |
| --- | --- | --- |
| before | **3.8**, 1.4, 1.2, **3.7**, 1.3 | 2 |
| after | 2.3, 1.5, 1.2, 1.4, 1.3 | 0 |

Before, the first and the fourth pause hit the guest's leader. We did not log which did so after. With three regions the shipper waited as long, but the spare took the log meanwhile, and no wait in a pause was over 1.7 s.
So at full size this cause counts only where the spare is late too.

### A task passes a busy heir a dozen times

A plain call to a cold actor needs about four turns of its heir's loop. A task needs a dozen, in series: its actor, its log, a commit, its calls' actors, their commits, and its own last one. While an heir works off its backlog, each turn waits behind it.

In virtual time, three nodes took 2,000 calls a second for 12,000 actors, and one call in a hundred was a task with ten updates. Each reading of a clock cost a node the time in the first column, and one node froze.

| µs | the longest plain call, s | the longest task, s | calls that failed |
| --- | --- | --- | --- |
| 20 | 1.0 | 1.1 | 0 |
| 40 | 1.6 | 2.2 | 0 |
| 50 | 2.0 | 4.0 | 0 |
| 55 | 2.1 | 5.2 | 0 |

That is what the run at full size looked like. The slow tasks were told "in doubt" after 1.5 s two or three times, while their runs went on, and no call of theirs was refused. At 50 µs each turn waited 140 to 500 ms.
On real processes, a kill among nine nodes on four cores had loops that lagged by 50 to 300 ms, tasks of 4.8 s, and other calls of 3.2 s at most. With one region of the peak, at 21,000 calls a second on three nodes, no wait was over 1.8 s.

| tried in virtual time | the longest task at 45, 50 and 55 µs, s |
| --- | --- |
| nothing | 2.8, 4.0, 5.2 |
| a task's updates pass the queue of admission | 2.8, 3.9, 4.6 |
| their loads pass the queue of a takeover's loads | 2.7, 4.0, 5.2 |
| both | 2.8, 4.0, 4.6 |

Neither was kept. The wait is in the loop's own turns, so it needs an heir with time to spare. The simulator serves all that reaches a process in order, which may overstate that.

### The lease

A lost coordinator's leases last up to 1.35 s, and copies wait them out. In one pause the heir held the hot lobby's first update for 730 ms, we think for that reason, and the longest wait was 1.8 s. That wait keeps two hosts from answering for one copy, so it stays.
