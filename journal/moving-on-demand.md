# Moving shards only on demand

## The problem

Every move makes a shard's actors cold. The balancer levelled calls a second, whether or not any host was short of time. In 210 s of stepped load with no fault it moved 990 shards of 1,024,
apparently as the hot lobby crossed one threshold. After a failure it sent every shard home, so the same actors went cold twice.

## Options

| option | verdict |
| --- | --- |
| Wider bands around the mean | Not built. Any threshold on calls is crossed by some load, and says nothing of what a call costs. |
| Going home slowly | Not built. It spreads the loads out, but the heirs have by then loaded more of the actors, so there are more in all. |
| Never going home | Not built. The node would meet the next failure with no code compiled. |
| As few hosts as the load needs | [Tried](moving-on-demand-one-host.diff), with all shards on one host. Rejected. |
| **Moving only while a host is pressed** | Kept. Otherwise a host gets shards up to 500 calls a second. |

A host is pressed when its loop is over 45% busy, or it evicts for lack of memory. These limits were reasoned, and not tuned. Busy first meant CPU time, by which a loop under a tight quota
was never pressed. It is now CPU time over the time that the loop did not wait for a core.

## Runs

The load and the machine are those of [the JIT's page](jit.md), with no AOT cache. Each row is one run. The last two are of a later commit and a noisier hour, and compare only with each other.

| | shards that went back | cores at 30 to 50 s, without the JIT | µs a call from 30 s | late in the 5 s of the restart, % | in the worst 5 s after that, % | seconds lost to the kill | its longest wait, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| levelling always | not counted | 1.40 | 135 | 4.9 | 0.3 | 0.88 | 954 |
| on demand | 56 | 1.12 | 126 | 3.1 | 0.1 | 0.70 | 799 |
| the same | not counted | 1.10 | 125 | 4.6 | 0.2 | 0.55 | 774 |
| on demand, later | 61 | 1.27 | 145 | 6.4 | 1.3 | 1.00 | 782 |
| all on one host | | 0.97 | 151 | 54 | 20 | 10.68 | 6,324 |

The first run killed the coordinator and the next did not, which explains their waits.

**One host saves a quarter of the CPU until it dies.** Then every actor of the region is cold at once, on heirs that have never run a call, and 7,193 calls failed. Packing the loops within one node
would not have that fault, since they share their compiled code. It was not tried.

## A lost coordinator's copies

They waited 950 ms, of which 200 allow for heartbeats that deputies relay. A region of up to 16 hosts has no deputies, so its hosts now say so, and the wait is 750 ms.
`StaleLeaseHoldersTest` shows that in virtual time. On real nodes, three kills of a coordinator had longest waits of 954, 1,020 and 1,024 ms before. Three kills since had 766 to 782 ms.

We left the lease at 750 ms. A shorter one would end sooner on every host when the coordinator pauses, and so stop all of the region's copies and not a third.

## Still missed

- **The seconds in which a node restarts are not 99.5% on time here.** Most of those late calls come before it has a shard. Its JVM takes two of the four shared cores for three seconds. We did not run it on a machine of its own.
- Single-instance calls wait 350 to 530 ms in a kill. We did not trace that.
- A node that stays nearly empty makes the next failure larger: half of the region goes cold, and not a third. That was not measured.
