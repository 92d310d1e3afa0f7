# Five sites, and half of a thousand machines

## The questions

One machine of 32 cores and 125 GB holds `peak.toml` up to a scale of 0.2, and about 200 idle processes. Its nodes share one disk, and their packets cost nothing. That leaves these questions.

1. **Is the full peak on time, and on how many cores?** Its 46 million actors take 160 GB on three replicas. The last such run used 47 cores, with half its updates late, before the commit path and failovers were rebuilt.
   The smallest cluster that holds the data has six servers of four cores a region, since a disk has 32 GiB and frankfurt's replica takes 15 to 30.
2. **Does anything break at 200 nodes in each of five regions,** when each has one core, a disk of its own and a real network: the coordinator, the connections, the witnesses, a hot actor's 200 gateways?
   Only that many machines can tell. There is one attempt, after the first run has shown that the steps work.

All steps were first tried on one machine, with 15 processes at a scale of 0.002.

**A thousand machines could not be had:** no more than 500 were on offer. So the second question is asked of a model at half the size, with 500 machines at a scale of 0.5, where each node has the load that it would have among 1,000.
The most before was 250 machines, at a fifth of that load for each.

## The runs

Each was made once. **Neither gave a wrong answer, and neither passed.**

| | 35 machines | 500 machines |
| --- | --- | --- |
| commit, scale | `77c1a9ed`, 1 | `e8a8abcd`, 0.5 |
| servers | 30 of 4 cores, with heaps of 9 GiB | 462 of one core and 20 of 4, with heaps of 1.5 and 7 GiB |
| generators | 5 | 18 |
| verdict | `VOID`: a generator fell behind | `MISSED` |
| rules missed | 7, 8, 9 | 7, 8 |
| actors read back after the power cut | 46,583,340 | 23,291,596 |
| calls a second, server cores used | 599,830 on 38.4 | 301,596 on 114.8 |
| CPU for a call | 64 µs | 381 µs |
| players' updates on time | 44.1% | 60.8% |
| the hot lobby's updates on time | 79.6% | 91.6% |
| median call | 17.7 ms | 12.6 ms |
| windows missed, and those that the control missed too | 934; 236 | 896; 782 |
| calls failed in the kill, the pause and the power loss | 370,749; 92,496; 123,369 | 8,129; 1; 0 |
| longest wait in each | 8.0; 8.6; 10.0 s | 10.4; 5.3; 2.0 s |

The machines were virtual, and their processors differ by up to a factor of two. Traffic is tunnelled through their own cores, which took 0.7 to 1 core of each four-core server that we sampled, and is not counted above.
Settings were the defaults, but for `store.memory_mib = 1536` in the first run. What differs from the workload:

- Actors were loaded before the links were slowed. The second run had no cap on bandwidth.
- Sync times and power losses came from the fault shim. The *busiest* node was the one whose loops were, and in the second run only among the large ones.
- The 20 large machines were placed by hand, under the hot lobby's store groups and the directory.
- The readings of 8 of the 482 servers were not collected, so the second run's CPU is about 2% too low.

## What they show

1. **The full peak is still late.** It took 38 cores where `92cea2f1` took 47 on other machines, against an aim of 24, and fewer calls were on time. The machines do not excuse that.
   In oregon the control missed no window and had a median of 3.8 ms, while Tern's commits took 7 to 9 ms and about 90% of calls were on time. One node there made 9,000 socket writes a second for 12,000 calls.
   The long beat, which saves most on one machine, is not used where commits take that long. After a kill, heirs still refuse calls while they read cold actors.
2. **Nothing broke at about 100 nodes a region.** All founded, failed over, and came back from a power cut unaided. Most late calls overlapped a process that was not running, and the control missed most of the same windows.
   A call costs six times as much on such machines, which have little to batch. Whether 200 a region work is still open.

## Again, with standbys and at most 16 groups

**The question.** That run had a group for every three nodes, and no standby. With the 16 groups to which a region now grows, and with standbys, does a call on machines of one core cost 200 µs, and does none fail in a kill?
It is again the model at half the size, since a thousand machines for that long would cost more than is left to spend.

**There is no answer: the largest region never came into service.** It was of `019766b8`, once, untrained, on 490 servers of one core, five of four under the directory, and five generators.
Four regions, of 44 to 122 nodes, loaded their actors in about five minutes. Frankfurt, of 137, loaded none, so we gave the machines back after six. [K9601](bugs/K9601-a-storm-of-dials-kept-a-region-out-of-service.md) has what we saw.
The run before had large machines under some store groups, and no standbys, so we do not know whether `e8a8abcd` would have done better here.
