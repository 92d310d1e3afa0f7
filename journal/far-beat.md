# The beat between machines

## The problem

Where replicas are distant, a host committed every 3 ms, whatever the load. [That beat](full-size.md#the-beat-across-machines) was chosen for punctuality, with a group for three nodes.
With a group for each node, rounds of replication took about 45% of a busy node's CPU, and [the long beat](commit-path.md) that saves them on one machine was off.

## The design

While calls keep coming, a host with distant replicas takes the beat halfway between its two intervals, which is 6 ms. Otherwise it takes 3 ms, and a lone caller waits for neither.
Every other short beat falls on a long one, so loops that disagree still share rounds. A beat of 4.5 ms would not, and is left out.

- **Callers who wait for their answers** are told as before, by whether calls arrive during a commit. Between machines a commit may be confirmed just after the next has left, so there the outputs of all later commits count, and not only those of the open one.
  That is not enough. Callers who began at different beats overlap for good, and four of them made a quarter fewer calls in a test. So a loop also needs 1,500 outputs a second, which is about 1,700 of the peak's calls, and leaves the long beat below 1,000.
  A larger crowd of waiting callers still gets it, and may then make a quarter fewer calls.
- **`BeatLateness` has a second rule.** It estimates the share of calls that 6 ms makes late and 3 ms would not, with the caller as far away as the replicas. That may be 2%, and four times the share that is late on either beat.
  So the short beat is taken only where it keeps nearly all calls on time and the long one does not. Where both miss, as at full size, the cheaper one gives more on-time calls for each core.
- An operator who has set the long interval to the short one, for a tight deadline, keeps the short beat. The bench no longer sets an interval across machines, unless a deadline is under 20 ms.

## What it gains

Four nodes with two loops and 9,500 calls a second each, on eight cores. Each send is delayed by 1.3 ms. The beats took turns of 5 s within one run, six times each.

| beat | µs a call | on time, % | wake-ups | socket writes | syncs | a commit, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 3 ms | 91.9 | 99.6 | 1.11 | 0.55 | 0.104 | 5.8 |
| chosen by the hosts | 65.2 | 99.8 | 0.68 | 0.32 | 0.056 | 5.3 |
| always 6 ms | 70.8 | 99.6 | 0.69 | 0.32 | 0.057 | 5.4 |

The hosts chose 6 ms throughout, so the last two rows differ by the machine's noise. Commits are quicker on the longer beat, since a follower's append no longer waits for its last sync.
The estimate cannot see that. It said that 0.3 to 0.9% of calls were made late, where none were. With a limit of 1% it would have left the long beat 3% of the time, which is why the limit is 2%.

On a quiet machine, together with [the clock's row](#the-clocks-row), one run took 65.3 µs with 99.0% on time. The commit before took 99 to 104 on another such machine.
Side by side with that commit, calls took 76.1 µs against 92.8, and 68.6 against 96.3, and on starved cores 83.8 against 91.5. The row has about 5 µs of each gain, so the beat's own was 11 and 22, and 3 when starved.
**No run on separate machines had tried it when it was chosen.** There it should cost about five points of punctuality by our estimate, less what shorter queues give back.

With standbys, in two regions of three nodes that starved their eight cores, a call went from 205 to 186 µs, and from 79 to 85% on time. Syncs fell from 0.23 to 0.17 a call, and socket writes from 0.69 to 0.55.

## A leader on another node

A commit from another node reached its leader 1.3 ms after those of the leader's own, and the leader waits 1.33 ms for a beat's commits. So the local ones waited that out, and the others often missed the round all the same, and then waited 2 ms for the next.
That is every round where a group has several nodes, and many where a few shards lie away from their leader.

- **Such a commit now leaves early,** by a quarter of the time of the quicker fence checks, which have four legs. The loop wakes for its first lane and dozes after its last.
- **A loop's lanes share one choice of beat** (`FarBeat`), in which a commit counts by its outputs. With one loop a node, lanes of six outputs took the short beat for their slower commits, and their groups made 838 rounds a second where 667 were needed.

| in turns, at 6 ms | rounds a second | the leader's wait, ms | a commit from the leader's node; from another, ms | store loops and logs, µs a call |
| --- | --- | --- | --- | --- |
| one group for the region, no head start | 321; 324 | 1.1 | 8.5; 11.5 | 24.7 |
| with it | 221; 212 | 0.6 | 7.6; 10.5 | 19.7 |
| a group for each node and one loop, no head start | 801 | 0.5 | 5.8; 9.3 | 25.9 |
| with it | 724 | 0.3 | 5.7; 9.0 | 24.6 |

The machine was very busy for the first two rows, and 82% and 88% of their calls were on time. In the last two a twentieth of the calls lay away from their leader, and as many were on time either way.
Where every shard lies with its leader it gains nothing: in three pairs of runs, calls took 69.8 µs with it against 65.3, 84.1 against 83.8, and 70.5 against 76.1, with the same counts.

## What was not kept

| idea | what it gave |
| --- | --- |
| The leader waits 2.5 ms for far commits, as for [unhurried ones](one-round-a-beat.md) | With standbys, 2% fewer rounds, and commits 0.1 ms slower. |
| Answers from copies wait for the beat's fence check, to share its write | 3% fewer socket writes, and no CPU that showed. Each such answer is 3 ms later. |
| Reads ride on far commits, and answers from copies wait too | 20% fewer socket writes, 4% fewer wake-ups, and 1.5 µs less in the store's loop. On time fell from 99.2 to 98.5%. At full size 60% of reads are on time and 43% of updates, and riding would make reads as late as updates. |
| The same with two loops a node, on a busier machine | 26% fewer socket writes, and 72.9 µs a call for 73.2. With a check whenever a commit outlasts the beat, 12% fewer, and 72.0 µs. |
| Outputs in flight count as overlap near the replicas too | With a slow disk, a lone caller's answers waited for the long beat. |
| A sync that does not write the inode | That is 1.6 µs a call. On ext4 with no journal each sync writes the file's new time of change, and a process cannot turn that off. |

## What is left on the store's side

A round wakes the store's three loops about nine times, and each log's thread five. In a profile at 6 ms, with two loops a node, no method of Tern's took over 0.3 µs itself.

| threads | µs a call | of which |
| --- | --- | --- |
| store loops | 14.7 | 3.5 in sleeping and waking, 1.7 in waking others, 1.3 in reading and writing sockets |
| logs | 12.1 | 5.6 in the sync, 1.6 in the fault shim, 1.6 in waiting for work |
| applying | 4.6 | It was 7 to 9 while each entry asked RocksDB for [the clock's row](#the-clocks-row). |

A sixth of all packets are bare acknowledgements. Linux sends one at the second small segment, so a follower's answer to a fence check costs two packets.

## The clock's row

Each entry reads its group's clock. Without a standby nothing writes that row, so the read went through to RocksDB. An absent row was remembered, but a group has one from its first cold start on.
Now the last row read from the system shard is remembered either way. The leader applies a round in about 70 µs, where it took 160. With a standby the row is in the overlay, so this gains nothing there.
