# Many sockets, and many keys

Players come over WebSocket, and each of their updates has an idempotency key. The aims were 100,000 sockets on a node, 12,000 calls a second
on each node at 50 µs a call, and that half of the players may reconnect at once without making the rest late.
**The first was never run, the second is missed by half, and the third holds only when the machine has CPU to spare.**

This page is the first attempt. Later figures and changes are in [What a player's socket costs](sockets-again.md) and [Keys at a region's scale](key-sweeps.md).

## How it was measured

[`tern bench-sockets`](../tools/bench/README.md#players-over-websocket) checks every answer. It found no wrong one in any run that reported.
Three nodes (two loops, a heap of 4 GiB, G1) and the players shared one virtual machine of 8 cores, over loopback. A run warms up for 30 s and
measures three windows of 10 s. In the last, half of the first node's players reset their sockets and connect again: the *storm*.
CPU is that of all three nodes, storage and the kernel included, in the second window. One run had the players on another machine, and gave no report.

The machines allow a process 20,000 open files, and refused to raise that. So no node had more than 16,000 sockets.

## Results

Each node takes 12,000 calls a second, which leaves the machine little slack. "Before" is commit `59c08414`. The other rows also include the separate
checks for reads and the shorter beat, which came at the same time, and which are the likely reason that a call costs more than before.

| machine, sockets a node | code | µs a call | on time before the storm, worst of six windows | those who stayed, on time in the storm |
| --- | --- | --- | --- | --- |
| A, 7,500 | before | 91, 90, 91 | 93.4%, over 99%, 93.7% | 90.9%, 94.7%, 90.3% |
| A, 7,500 | paced upgrades | 112, 107, 111 | over 99%, over 99%, 98.9% | 95.3%, 96.1%, 96.4% |
| A, 7,500 | and gathered turns, as now | 101, 103 | 98.98%, 98.6% | 97.0%, 96.0% |
| B, 16,000 | paced upgrades | 108 | 96.4% | 91.3% |
| B, 16,000 | and gathered turns, as now | 106, 108 | over 99%, over 99% | 94.0%, 92.2% |

With players on only one of the three nodes (machine B, 16,000 sockets, 12,000 calls a second), every window before the storm had 99.9% or more on time.

| opening sockets | those who stayed, on time | all 8,000 back after |
| --- | --- | --- |
| as fast as they come | 95.6% | 1.4 s |
| 1,000 accepted a second for each loop, and gathered turns | 99.5% | 4.8 s |
| 500 accepted a second for each loop, and gathered turns | 99.97% | 9.1 s |
| 1,000 upgraded a second for each loop | 99.8%, 99.7%, 99.9% | 5 s |
| the same, and gathered turns, as now | 99.6% | 6.2 s |

## The bound

The old bound of 8,192 allowed 64 KiB for each connection, which is what a stranger can make a node hold. An idle socket takes at most 3.3 kB of heap
(53 MB for 16,000). So a socket that has said `hello` now moves to a bound of its own, `network.max_sockets`, whose default follows the heap and the limit on open files.
For that to be safe, half a message is now counted against the loop's hoard (`UnparsedBytes`). A full port used to walk all its clients, under a lock,
for each newcomer. It now keeps them by their count.

## The storm

- **Pacing the port's accepts** worked, and was dropped. A plain HTTP call on a new connection would wait in the same backlog for seconds, against promise 2.
- **Pacing only the upgrade** (now `PacedQueue`) did as well, and HTTP never waits in it. A connection that waits counts among the 8,192 of HTTP, so in a storm
  larger than that some are closed and must try again. No storm that large was run.
- **Closing is not paced,** and G1 paused for 15 to 34 ms in the storm's window, probably to copy the new sockets. Both should grow with the storm.
- **ZGC** was tried in three runs with the nodes held to five cores. It passed no window there, and G1 hardly any, so they decide nothing.

## The cost of a call

A profile put over 40% of the time in the kernel, about a third of that in switching and waking threads. No method of Tern's had more than 1.3%.

- **Gathering turns** (`TurnPace`) starts a loop's turns 1 ms apart while it hears from a hundred sockets or more in 50 ms. It saved from nothing to 9% of
  the CPU, and added 1.5 to 3 ms to the median. We had expected far more. A gap of 2 ms saved 17% in one run, but its p99 of 17 ms leaves no slack.
- **Lingering 1 ms before sending** showed no gain, in one run with ZGC.
- A call's arguments were parsed, printed and parsed again. They are now parsed once. That was not measured apart.

## Keys

The filter of stored keys [already grew](warm-copies.md) with them, a stage at a time, and each stage adds mistakes. Three things were changed in `OutcomeStore`.

- **A sweep sizes its filter by the last one.** With 100,000 keys in a shard, it mistakes 0.2% of new keys for stored ones, where a grown filter mistook 1.9%.
  It takes 1.7 bytes a key. Each sweep's filter is thus a generation, and the one before is dropped whole.
- **After a move, the first sweep answers for the keys that it has passed.** Only those ahead of it still cost a read.
- **Later sweeps are spread over about a minute,** and shards begin them over five seconds. Before, all of a node's shards swept together at full speed.
  The pause between pages shrinks as the keys grow, so that a hot shard's sweep keeps up.

The last two are tested in the simulator, but their gain was not measured, and no run had 100 million keys. Putting the generation in the stored key would let the store
drop a range without a scan. It was not built: a repeat would have to look in several generations, and handovers and backups rely on an actor's keys lying together.
