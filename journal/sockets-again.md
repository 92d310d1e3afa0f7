# What a player's socket costs

This page follows [Many sockets, and many keys](many-sockets.md). The aims are the same: 100,000 WebSockets on a node, 12,000 calls a second on each node,
on time and at 50 µs of server CPU a call, and that half of the players may reconnect at once (the *storm*) without making the rest late.

**100,000 sockets were not run.** Our machines allow a process 20,000 open files, and the most that we ran on one node was 19,000.
**With a beat of 4 ms the rate is carried on time, but at 54 to 77 µs a call, and the storm passes in some runs and not in others. With a beat of 6 ms, both miss by up to three points,** which is one reason why [the default is 4 again](wake-ups.md#the-beat-went-back-to-4-ms).
A long run also found that deleting old idempotency keys stopped a region from being on time; [that has a page of its own](key-sweeps.md).

## How it was measured

One [command](../tools/bench/README.md#players-over-websocket) now starts three nodes, plays on them, checks every answer, and reports the control and the nodes' CPU:

```sh
./tern bench-sockets --players 19500 --rate 36000 --threads 1 --warm-up 40 --seconds 30 --storm-at 20
```

Each node has one loop, a heap of 2 GiB and 6,500 sockets. Nodes and players share a virtual machine of 8 cores. Two windows of 10 s come before the storm,
and half of the players of all three nodes reconnect in the third. No run had a wrong answer.

The machines decide more than any change here. On one of them the same code cost 56 µs a call at one time and 70 µs ten minutes later, with no stolen time to show for it.
The earlier figure of 101 to 103 µs was for two loops a node. That is still so: two loops cost 97 to 103 µs where one cost 71 to 89, on the same machines minutes apart.
A call then goes to any of six loops, and each packet between two loops carries fewer calls. **Give a node that takes players as few loops as will carry them.**

We ran the players on another machine once. The network there is a tunnel in user space, which took most of a core, and the nodes' machine lost a third of its time to the hypervisor.
A call cost 79 to 84 µs and at most 30% were on time, so that run judges nothing.

## Results

All on one machine. "Before" and "after" took turns; the runs of `db48508` came among and after the last of them, and had no control. In the others the control was always on time.

| code | µs a call, in the two windows before the storm | on time, the worse of those windows | those who stayed, on time in the storm | their p99, ms |
| --- | --- | --- | --- | --- |
| `db48508` | 70 and 73; 81 and 75; 62 and 61 | 99.74%, 97.90%, 99.92% | 96.6%, 96.3%, 98.2% | 73, 39, 26 |
| before these changes | 67 and 69; 79 and 81; 68 and 72 | 99.24%, 97.78%, 99.37% | 96.2%, 96.4%, 97.0% | 82, 57, 78 |
| after | 62 and 66; 70 and 66; 66 and 68 | 99.72%, 99.64%, 99.14% | 98.4%, 97.8%, 97.1% | 23, 32, 29 |
| after, twice more, when the machine was at its fastest | 58 and 56; 54 and 59 | 99.90%, 99.70% | 99.3%, 99.5% | 18, 16 |
| with the longer beat (`df00e27b` and just before it) | 73 and 71; 67 and 69; 64 and 74; 69 and 70; 68 and 69 | 98.24%, 98.85%, 96.53%, 98.04%, 98.21% | 98.1%, 96.7%, 96.0%, 97.4%, 98.2% | 25, 35, 43, 34, 26 |
| "after" once more, between the last two of those | 75 and 77 | 99.62% | 98.9% | 21 |

The fifth row has a beat of 6 ms where the others have 4, and its reads ride on commits. Those changes were made for Java clients, among others of the same hour. Here the median rose from 6 or 7 ms to 9 or 10,
and a socket's call, which also waits for several turns of 1 ms, no longer has slack. We did not try the changes apart.

The first run of the fourth row lacked the cheaper frame that is described below, and the second was being profiled.
The first runs of "before", when the machines were slower and were being profiled, kept only 88 to 92% of those who stayed on time, and one that lost 17% of its time to the hypervisor kept 53%.

With 12,000 sockets on one node of two loops, and no players on the other two, there is more slack. Those who stayed were 98.7%, 99.6% and 99.6% on time before, and 99.8%, 99.8% and 99.9% after.
That layout is dear, at 143 to 201 µs a call, since three nodes' fixed costs are shared by a third of the calls.

## An idle socket

One node held 19,000 sockets, each of which pinged every 45 s. We compared it with the same node when it held none.

| | in all | for each socket |
| --- | --- | --- |
| live heap | 64 MB | 3.4 kB, in 97 objects |
| the kernel's slabs, for both ends of each connection | 180 MB | about 4.7 kB an end |
| CPU | 5% of a core | 2.9 µs a second, or 130 µs a ping, since each wakes the loop |

In proportion, 100,000 would take 340 MB of heap, 470 MB in the kernel and under a third of a core. That is arithmetic, not a measurement.

## The cost of a call

A profile with kernel stacks divides the nodes' CPU like this.

| | share |
| --- | --- |
| sending the answer to the player: one system call, two thirds of which deliver it over loopback to the player's socket | 24% |
| waiting for sockets, reading them, and sleeping between turns | 11% |
| the store's log, its tables and their merging, on three replicas | 19% |
| running the call on its host, of which looking up its key is 2.6% | 12% |
| parsing the message (3.4%) and starting the call | 8% |
| sending to other loops | 6% |
| the compilers, the collector, the store's loop, and the rest | 20% |

To find the floor we wrote a server of thirty lines, on Netty with the same 1 ms turns, that answers each WebSocket message with a fixed text and does nothing else.
**Under the same load it cost 25 to 28 µs a message.** So the aim leaves about 24 µs for JSON, a hop between nodes, the actor and three replicas, and those take 30 to 45.

| design | result | kept |
| --- | --- | --- |
| io_uring instead of epoll, in the bare server | 25.6 against 27.5 µs on one machine, and 26.6 against 25.3 on another. With a ring of buffers, 25.5. The cost is in TCP, and not in entering the kernel. In Tern the nodes never connected, probably because a connection is moved to its loop after the first read. | no |
| Sending calls and answers to other loops in rounds of 3 ms (commit `71984844`) | With one loop, 55 and 57 µs against 58 and 56. With two, 85 and 96 against 102 and 101. It added up to 2 ms to the median, and the storm got worse: 98.6% against 99.3%. | no |
| Turns 2 ms apart instead of 1 | 54 and 57 µs with one loop, 104 and 96 with two. It added 3 ms to the median. | no |
| Writing an answer's frame into one buffer, past the handlers of frames | Writing fell from 3.4% of the profile to 2.3%. The runs cannot show so little. | yes |

Telling a player which node owns its actor was not built. With one loop, all sending between loops is 6%, the store's traffic included, and a real player calls guilds and matches on other nodes too.

## The storm

A count of late calls for each fifth of a second showed that the storm begins with a stop. Netty closes a socket as soon as it sees a hang-up, which takes about 37 µs,
so 3,250 of them held a loop for over 100 ms. A fifth of that was in Netty's table of sockets, where a removal walks all the neighbours with higher numbers.

- **Pacing hang-ups** (`ClosePacer`) stands between epoll and the channels, and lets a loop hear of 2,000 a second. Only WebSockets wait: a peer's hang-up, or that of plain HTTP, is passed on at once.
  It is twice the pace of upgrades, so dead sockets leave faster than their successors come. Their files stay open meanwhile, within `network.max_sockets`. It cut the p99 of those who stayed by over half, and was kept.
- **ZGC**, with paced hang-ups, kept 99.2% on time against G1's 99.3%, for 60 and 64 µs against 58 and 56. It was not kept.

Two causes are left. G1 pauses each node twice for 10 to 20 ms, to copy the new sockets, and for up to 40 ms on a slow machine. And the first hang-up that a node ever sees probably sends compiled code back to the compiler,
which used 2.6 s of CPU in the 6 s around a storm. When 200 players a second reconnected during the warm-up and the first windows, as real ones do, the storm kept 99.6%, 99.4% and 99.2% on time, and its first second was like any other.
One such run without paced hang-ups passed too, with 99.4%, when the machine was at its fastest. So part of their gain is in spreading cold code. The bench was left as it is, with the cold storm.

A storm of more than 8,192 sockets on a node was not run. Beyond that number, connections that wait for their upgrade are closed and must try again.
