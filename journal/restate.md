# Restate, on the same machine

Restate is the nearest system to Tern that also brings its own replicated store, so we gave it the load of `players.toml`, as we had [Pekko](baseline.md#pekko-on-the-same-machine).
The benchmark is not part of this repository.

## The set-up

Three nodes of Restate 1.7.12 used the replicated log, with a replication of 2 and `fsync` on. One JVM (Java SDK 2.4.0) served a virtual object `Player`, and another called all three ingresses over HTTP/2.
Of the calls, 70% were reads of 192 bytes by a shared handler, and 30% updates of 32 bytes. There were 50,000 keys, and each step took 8 s. The machine had 32 AMD EPYC cores, 24 of them for the servers.

- As Restate advises, it had two partition processors a core, eager state, and HTTP/2 on both sides.
- Finished calls kept no journal, calls had no idempotency key, and bodies were raw bytes.
- Metrics, RocksDB's statistics, compression between nodes and snapshots were off. Each node had 4 GiB for RocksDB.
- On two cores, these gained nothing: an uncompressed write-ahead log, request-response mode, and a higher limit on concurrent invocations, which was worse.

## The runs

Three runs took turns with Tern `c06151e8`, and [the results](../docs/results.md#against-pekko-and-restate) have those with skewed keys. The second and third of Restate's lost much CPU to the hypervisor. No reply was wrong.

| Restate's other steps | measured |
| --- | --- |
| uniform keys, the highest rate tried with no errors | 10,000 offered, and 8,500 to 9,900 done |
| calls a server CPU-second there | 511; 551; 533 |
| an update's p50 and p99 at 5,000 uniform, in the quietest run | 15 and 115 ms |
| one hot key | 209; 194; 187 updates a second |
| the longest wait after `kill -9`, on two busy cores | 1.8 to 6.0 s |

Restate does more than this load needs: it logs every call, so that a handler can resume after a crash. Its calls a CPU-second rise with the rate, as batches grow.
We ran the static musl build from its npm package. Other builds, and newer SDKs, may be faster.
