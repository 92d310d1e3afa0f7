# The garbage collector: G1

## The problem

A call has 20 ms, and a pause on either its host or the store's leader counts against it. With idle actors out
of the collector's sight ([tail-latency.md](tail-latency.md)), what is left to collect is the calls in hand.

## Options

players.toml at scale 1.5 (150,000 calls/s) at commit 843a147, on three 8-core virtual machines. Each machine
ran every option, in a different order. The figures are machines one, two and three.

| option | updates on time, % | p99, ms | calls a server CPU-second |
| --- | --- | --- | --- |
| G1, young generation at least a quarter of the heap | 99.4, 99.8, 98.6 (void) | 15, 14, 23 | 112k, 98k, 87k |
| ZGC | 99.9, 99.3, 99.0 | 11, 18, 20 | 109k, 94k, 88k |
| Parallel | 99.0, 99.3, 98.9 | 20, 18, 21 | 99k, 91k, 84k |
| G1, with the store applying each write (`store.write_path = "direct"`) | 99.7, 98.9, 98.2 | 14, 20, 24 | 74k, 70k, 57k |

The machines differ more than the collectors do. On a shortened peak.toml at scale 0.2 (15 nodes on one busy
32-core machine, one run each), G1 took 9.5 cores with 99.0% of player calls on time, and ZGC 10.6 with 93.5%.
G1's pauses there were 5 to 10 ms, every three or four seconds.

**Regions of 4 MB.** With small heaps G1 picks 1 MB regions, so every copy of a 1 MiB lobby was a humongous
array and set off collections. lobby.toml at scale 0.05 then missed 91 to 125 of its 358 windows; with regions of
4 or 8 MB, on the same three machines, it missed 0 to 31.

## Choice

G1. ZGC bought no clear gain in the tail and cost CPU where nodes are many and small. Parallel's full
collections would stop a node with gigabytes of actors for long enough to lose its shards. Any of them is one
JVM flag away (`./tern bench --jvm-option=-XX:+UseZGC`).

The last row settles the store's write path end to end: folding saves a quarter to a third of all server CPU.
