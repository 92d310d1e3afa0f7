# What things were measured to cost

These are the records behind [the advice on sizing](../docs/sizing.md). Most come from the runs in [scale.md](scale.md) and [full-size.md](full-size.md), on virtual machines whose
network is tunnelled through their own cores.

## Calls, actors and nodes

| | measured | with |
| --- | --- | --- |
| a call | 49 to 63 µs of CPU; 78 µs in the latest runs | `peak.toml`, 600,000 calls/s, storage included; on 120 cores, and on 180 that lost much time to the hypervisor |
| the same in its busiest region alone | 35 µs | 277,000 calls/s on six nodes, over half of them to one lobby |
| a call to a small actor, among many like it | 8 µs | `players.toml`, from a few clients that batch |
| the same from 32 clients that send every millisecond; over HTTP | 40 µs; 30 µs | 30,000 and 53,000 calls/s, on three nodes |
| a call over a player's own WebSocket, with keys; an idle socket | 55 to 75 µs with one loop a node, and 100 with two; 3.4 kB of heap and 4.7 kB in the kernel | 36,000 calls/s on three nodes; 19,000 idle sockets on one; see [the journal](sockets-again.md) |
| an idle player who is present; who only watches | 8.4 µs of CPU a second; 6.5, and less with a longer `silenceMs`. With both watches, 13 kB of heap, 8.5 kB outside it and 4 kB in the kernel | 13,500 sockets with TLS on one node of a busy machine; see [the journal](full-gateways.md) |
| an idempotency key | 60 bytes on each replica, and 45 µs to delete it; for a multi-instance actor, as much again in its sequencer's region | 100,000 in each of 192 shards; see [the journal](key-sweeps.md) |
| a call to an actor that is not in memory; to one of 30 kB | 69 µs; 47 µs | three nodes; see [the journal](peak.md#other-loads) |
| an idle actor in memory | its state, and 150 bytes | 3 million players |
| the network under it | from a third as much CPU to as much again | tunnels in user space, at half a core for 10,000 to 15,000 packets a second; a real card costs less |
| a busy store group | 7 to 8 GB of data on 11 to 16 GiB of disk; 12 to 30 MB/s of log | half of that region, without and with the lobby; its leader sends 35 to 85 MB/s |
| a stored actor | 1.15 kB on each of three replicas | states with a mean of about 1 kB |
| a claimed name | about 20 bytes, on one node in each region | 46 million names |
| creating named actors | 100,000 to 160,000 a second, over all regions; 220,000 with four cores under each directory replica | five regions; one region alone did as much |
| restarting a node | ready in 3 to 9 s; 8 to 26 s after a kill under load, and 45 s beside a hot actor's log | a heap of 9 or 10 GiB, and one replica of 8 GB |
| reading everything back after a restart | under a minute; 87 to 103 s | 46 million actors, on 60 nodes; on 30 |
| an update to one hot multi-instance actor | about 65 bytes of log on each replica in its sequencer's region | `lobby.toml`, whose results have 31 bytes |
| an idle node | 3% of a core, about 10 kB/s and 35 connections | 15 nodes, and 250 |

## What the rules of thumb rest on

- **Cores.** Latency
   goes first: 123,000 such calls a second and a hot lobby used 10 cores of 40, and still 1 to 1.5% of updates took over 20 ms. When three machines of eight each lost a fifth of their time to the hypervisor, 38% of updates were late with much of the CPU idle.
- **Loops.** With 20,000 calls a second a node, two loops were each half busy, and three a third.
- **Heap.** Touching 8 GiB of a fresh virtual machine's memory took 20 s. Two million live actors a node took a heap of 9 GiB and 1,536 MiB in 24, with collections of 6 to 12 ms.
- **Disk.** `peak.toml` takes under twice its data.
- **The network.** With round trips of 1 to 2 ms, a commit took 7 ms and the 99th percentile of calls was 18 ms.
- **Late answers.** At small nodes that had just restarted, the audit saw 2,660 answers of 1.7 million miss the bound of 2 s, the worst after 3.7 s. None was wrong.
- **Rejections.** A rejection that [may have changed something](../docs/actors.md#large-actors) costs a decoding of the state, so a backlog of those drains at only some 300 a second at 4 MiB.

## A hot actor

| updates/s | what we saw |
| --- | --- |
| 7,500 | Carried on one core, through its faults. |
| 150,000 | Too much for a two-core node that also led the group and held the directory: its commits took 67 ms, and every shard of the group waited on them. |
| 375,000 | With a state of 1 MiB, on three nodes of 6 cores, the region's other calls were 99.5% on time ([the runs](staged-saves.md)). Each replica logs about 35 MB/s, and the node that led the group and held the actor sent 100 MB/s. |
| 750,000 | Carried while nothing fails, with the sequencer's loop about 60% busy. Its group logs 45 to 50 MB/s. In [the latest run](full-size.md#the-lobbys-backlog-never-drained) a kill parted it from its group's leader, and a partition's backlog then never drained under load. |

The sequencer has ordered up to 2.3 million updates a second. In the latest run it ordered 1.2 million beside its group's leader, and 0.5 to 1 million
on another node, whose connection to the leader carried about 45 MB/s. Nothing keeps the two together. A backlog drains only by what is left over, so stay under a third of what your
machines can order. Check that every replica of the group keeps up, by comparing
`tern_replica_applied_index`: a group with one replica far behind does not survive the loss of another.

## A leaderboard

This is [the cookbook's board](../docs/cookbook.md#a-leaderboard).

| a score and its rank, a second | 1 caller | 64 | 512 |
| --- | --- | --- | --- |
| 250,000 players in one actor | 150 | 5,800 | 25,000 |
| a million in four | 40 | 1,400 | 6,900 |

That is one node with one loop, which shared three cores with its Java client.

## The data tools

Seconds for a whole export, in one to three runs. The nodes and the reader shared three cores of a busy machine, the stores were in memory, and no game ran.

| actors | nodes | Java `stream` | HTTP | `tern export` |
| --- | --- | --- | --- | --- |
| 1,000 players | 3 | 0.2 to 0.3 | | 1.0 |
| 1 million | 3 | 1.1 to 2.0 | 2.5 | 4.1 |
| 4 million | 3 | 3.8 to 4.7 | 5.2 to 5.9 | 8.7, and 6.8 from a backup |
| 100,000 | 5 regions of 1 | | 3.5 | |
| 200 of 4 MB | 3 | 2.3 to 4.1 | | 10 |

`get` takes 2 ms from Java, and 9 ms for 4 MB. `tern get` takes a second, nearly all of it to start.

The other commands, in seconds, in one run each under the same conditions. Each includes over a second to start.

| | 1,000 players | 1 million | 10 million, one node | 200 of 4 MB, one node |
| --- | --- | --- | --- | --- |
| [`follow`](../docs/operating/changes.md): every actor | 1.9 | 3.9 | 32 | 12 |
| then, after 1% have changed | 1.4 | 1.5 | 3.7 | 1.7 |
| [`check`](../docs/changing.md#migrating-a-field), which counts the unmigrated | 2.5 | 6.5 | 26 | 7.3 |
| `migrate` | 2.1 | 50 | 525 | 8.7 |
| [`backup`](../docs/operating/backup.md#incremental-and-scheduled-backups) | 2.8 | 4.9, 11 MB | 39, 84 MB | 39, 582 MB |
| an increment, after 1% have changed | 6.3 | 5.3, 4 MB | 44, 4 MB | 18, 10 MB |
| `restore-actor` | 1.8 | 1.7 | 2.1 | 3.5 |
| [`erase`](../docs/operating/erasing.md) | 4.5 | 12 | 57 | 35 |

An idle consumer costs a region about a tenth of a core. At 10,000 updates a second one cost a quarter, and raised the game's p99 from 15 to 18 ms, with three nodes on three cores.
