# The baseline

The tag `baseline` is commit `108f18e82973ec2e64ffb0082876a258ab309d38`, from before any work on speed. Later versions
are measured against it, in [docs/results.md](../docs/results.md). Every run of it made for the first comparison is here.
None had a safety violation. Earlier runs, on a shared machine, are in [tail-latency.md](tail-latency.md).

## players.toml at scale 4

The machine was virtual and ran nothing else: 32 AMD EPYC cores, 125 GiB, one disk, Linux 6.18, Temurin 25.
Three nodes of three loops kept three replicas of 800,000 players. All runs carried 400,015 calls a second, and none
of those calls failed. **All three missed rule 7**, which needs 99% on time in every window.

| run | updates on time | in the worst window | p50 / p99 / p99.9, ms | server cores | calls a server CPU-second |
| --- | --- | --- | --- | --- | --- |
| 1 | 97.31% | 95.84% | 6.1 / 35.1 / 73.7 | 5.64 | 70,988 |
| 2 | 99.08% | 98.59% | 6.0 / 19.6 / 37.4 | 5.46 | 73,209 |
| 3 | 94.49% | 92.20% | 6.9 / 59.6 / 132.1 | 6.64 | 60,222 |

The load comes from a few clients that each batch for 2 ms. Many separate clients would cost more CPU a call.

Three more runs, beside `be4273b`, are in [the results](earlier-results.md#what-a-call-costs). They missed too.

## Pekko, on the same machine

Apache Pekko 1.7.0 ran just after runs 1 and 2: Cluster Sharding and event sourcing in three JVMs, on one unreplicated
PostgreSQL 15.18 whose fsyncs took 0.19 to 0.26 ms. It had 200,000 entities, Zipf 0.9 and 30% updates. After 30 s of
warming up, each step took 10 s. The cores include PostgreSQL's. Each cell has the first run, then the second.

| offered, calls/s | update p99, ms | no reply in 5 s | server cores | calls a server CPU-second |
| --- | --- | --- | --- | --- |
| 20,000 | 5.2, 6.0 | 0, 0 | 5.34, 5.21 | 3,744, 3,835 |
| 50,000 | 414, 11.6 | 0, 0 | 6.55, 6.38 | 7,618, 7,837 |
| 80,000 | over 5,000 in both | 13,884, 9,982 | 6.55, 6.56 | 11,900, 11,981 |
| 120,000 | over 5,000 in both | 49,312, 37,118 | 7.45, 6.94 | 15,251, 16,592 |

So its highest step with a p99 under 20 ms was 20,000 in one run and 50,000 in the other. One entity took 1,496 and
1,633 durable updates a second, over 5 s with 64 in flight. An entity cost about 3,900 bytes of heap under ZGC.
No reply was wrong. Pekko has no counterpart of the workloads below.

## The long workloads at scale 0.05

Each run had a virtual machine of its own, with 8 AMD EPYC cores and 32 GiB for all nodes and the generator.
The baseline was not run to a verdict at the targets' scales. Actors that are stored but not live are still in memory after
loading, so these runs understate the cost of cold calls.

| workload | verdict | player updates on time | server cores | calls a server CPU-second |
| --- | --- | --- | --- | --- |
| `peak.toml`, 30,172 calls/s | rule 7 missed in 48 windows of 865 | 98.68% | 4.96 | 6,087 |
| | rule 7, in 122 | 97.91% | 5.55 | 5,436 |
| | rule 7, in 12 | 99.40% | 4.51 | 6,684 |
| `ownership.toml`, 11,378 calls/s | passed | 99.72% | 3.29 | 3,461 |
| | passed | 99.77% | 3.34 | 3,408 |
| | rule 7, in one window, and rule 6 | 99.68% | 3.76 | 3,025 |
| `lobby.toml`, 40,126 calls/s | void; rule 7, in 80 of 358 | 95.71% | 4.41 | 9,090 |
| | rule 7, in 115 | 95.34% | 4.80 | 8,366 |
| | void; rule 7, in 108 | 95.33% | 4.40 | 9,115 |

The miss of rule 6 was a node seen to exit, perhaps by the race in the bench that `4562aea` fixed.
