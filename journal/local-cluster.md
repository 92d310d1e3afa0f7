# The local cluster: faults that are real enough to trust

Every promise is tested, and every benchmark run, on one machine. So the faults have to be real, they
have to cost little enough to stay on during a benchmark, and they must need neither root nor any
code in the node. [docs/local-cluster.md](../docs/local-cluster.md) says what each one approximates.
All numbers here are from a shared machine of 32 cores that was busy with other work.

## Links: a proxy, not the kernel

`tc netem` in network namespaces would give true packet loss and true TCP. It needs root and Linux,
and the demo has to run for anyone, so it was not built. Delays inside the transport would be
cheapest, but would miss any traffic that took another path, and put fault code into production.
Nodes already have a setting for an HTTP `CONNECT` proxy between regions, so the emulator is one.

A proxy cannot drop a packet from a stream, so it charges what TCP would: a round trip for a loss,
with everything behind it held up too. A cut keeps bytes instead of dropping them, as the sender's
kernel would. That means that a call sent into a cut can arrive after the heal, which is the case
that protocols get wrong.

With 100 ms of round trip asked for:

| load | measured | emulator's cores |
| --- | --- | --- |
| 8 streams, no cap | 2,583 MB/s | 2.96 |
| 8 streams, cap of 2,500 Mbit/s | 312.5 MB/s | 0.45 |
| 8 streams, cap of 100 Mbit/s | 12.5 MB/s | 0.03 |
| 1 connection, 200-byte echoes | p50 101.9 ms, p99 102.3 ms | 0.01 |
| 3,000 connections, the same | p50 105.4 ms, p99 152.6 ms | 1.72 |

Timers fire late, so a round trip is about 2 ms longer than asked. That errs on the hard side, and
was left.

## Power loss: an undo journal in a preloaded library

`kill -9` loses nothing that was written, so it cannot show a missing fsync. FUSE file systems and
device-mapper targets can, but need privileges and slow every write; neither was tried. Holding
writes in memory until their sync would mean intercepting reads as well. Instead writes go to the
real file, and a preloaded library records how to take them back: a synced length for appends, and
the old bytes for overwrites. The record is in shared memory, so it outlives the process.

CPU for a write of 16 KiB over old data plus its `fdatasync`, in three alternating runs:

| | without the shim, µs | with it, µs |
| --- | --- | --- |
| first version | 60, 59, 45 | 89, 80, 77 |
| with `O_NOATIME` | 53, 62, 54 | 98, 75, 84 |
| with `statx` in place of `fstat` | 50, 52, 49 | 54, 51, 56 |

The first guess, that reading the old bytes dirtied the access time, was wrong. The cost went when
the sync stopped asking for the file's times. The likely reason is that recent kernels, once a time
has been read, give the next write a fresh one, and so dirty the inode.

To see that the whole chain works, the `force` in the Raft log's append was deleted. The test that
cuts the power of all three nodes then failed with lost entries, as it should.

A machine without power sends no reset, but a killed process does, and a reset makes failover look
faster than it is. So the process is frozen for the outage, and only killed at its end.

## Isolation: by source address

Cutting a node off from servers but not from clients could be done by sending all traffic inside a
region through the proxy too. That would tax every benchmark for one rare fault. The shim makes each
server connect from its own loopback address instead, and the isolated node drops what crosses a
connection with such an address at either end. Failing those writes with `EAGAIN` would lose no
bytes, but a poller would then spin or never wake, so they are swallowed and the stream is reset
afterwards.

## Checking histories

A general linearizability checker searches, and histories with many calls in doubt make that slow.
An append-only log of unique entries needs no search: its last state is the order. `LogHistory` is
about a hundred lines, shares nothing with the runtime, and has a test for each kind of violation.

In the first runs of a cut-off region with a killed node, none of 4,188 receipts was rejected: the
window between answering and journaling is a few milliseconds, so the branch that matters was never
reached. Isolating the node for a second before killing it got 232 of 1,056 rejected.

## What random faults found

The scripted tests all passed while the system still had a flaw. `MixedFaultsIT`, which overlaps faults
of nodes and links at random, found it twice with its first seed: a tentative view that lacked an
update which the same region had already accepted, and which was later confirmed.

1. An isolated host was replaced after about 0.8 s, but went on answering for its copies until 1.5 s, and
   a coordinator for longer. It now stops at 750 ms. The price is that when a coordinator freezes, its
   healthy neighbours also hold back their copies until they have elected another.
2. With that mended, a paused coordinator woke, read the heartbeats that had waited in its sockets, and
   took them for proof that it was still in touch. It now stays silent for one more heartbeat.

Both rest on timing, and docs/promises.md says so. The alternative is a fence check for each
tentative answer, which would end tentative service whenever the store is down.

## A test that was wrong

One early failure was the test's own. It asked the oldest region for a departed region's receipts,
but the heir is the nearest. Nothing had said so, so `tern region leave` now names the heir.
