# A shard that changes hosts warm: preloading, a standby, or neither

## The problem

When a node falls silent, its callers wait up to 860 ms for it to be dropped. Other hosts, its heirs, then take its shards with none of their actors in memory.
[An earlier page](failover-waits.md) found that the rest of the wait is the heirs working off those calls. We built two ways of having the actors in memory sooner, and
**kept neither. What shortened the wait was serving the oldest calls first.**

We cut one region out of `peak.toml`, with 2.2 million actors and 33,000 calls a second, and ran its three nodes and the generator on one virtual machine of 8 cores. There were two
such machines, A and B. A's speed changed by a quarter between runs. A temporary patch, in every build, logged each host's counters every 50 ms after a takeover, and we sampled each thread's CPU.

## Where the time went

After a pause, each of the two heirs was sent about 5,000 calls at once, for 4,400 actors. Its shards were open within 90 ms. The last of those actors was loaded after 430 ms.

- **A cold call makes one read of the store.** It cost the replica about 50 µs, by async-profiler, of which 38 were in RocksDB, and 10 of those in reading blocks from the page cache.
  The host's loop spent about as much again on each call, the method included, and was 80 to 90% busy.
- **Both heirs sent all their reads to the group's leader,** though each had a replica in its own process. A fence counted as a recent write of every key, and recent writes are read at the leader.
  In the first 300 ms one node's readers used 505 ms of CPU, and the other's 35.
- **The backlog was served shard by shard.** A call made at the very start of the fault, to the last shard that opened, waited for the whole fault and then for the whole backlog.
- **The first fault of a process is the worst.** It takes branches that the JVM had compiled away, and about 20 methods on the path of every call were thrown out and compiled again, while the backlog ran.
- The scans with which shards open cost 0.2 ms each or more. They were an eighth of the readers' work in the first five seconds.

## What was kept

**Loads go oldest call first** (`LoadQueue`, `cffbee2a`). The work is no less. But the backlog took 840 ms to gather and takes about half of that to serve, so in this order each call waits less than the one before.
A host does not know a call's age. Each caller sends what it has held oldest first, so the host counts each caller's calls (`ArrivalOrder`), and takes everyone's first before anyone's second.
At most 256 such loads are with a store group at once, and other reads pass them. Only loads are reordered: the calls of one actor still run in the order of their arrival.

**A taken shard is read from the nearest replica** (`8c1210d0`). A replica that lacks the fence says so, as before, and the read then goes to the leader. A message now holds 64 reads and not 256, so that a burst reaches all three reader threads.

These were measured together, not one by one.

## What was built and removed

**Preloading** (`116a2b7f`) scans ahead through a taken shard, a page for each cold call. [Its first trial](moving-shards.md#preloading-was-built-and-not-kept) describes it.

**A standby that follows the log** (`d9f207fd`). Each replica already applies the log, so we put the standby there, outside the heap. It keeps the whole value of every key that was written lately, and a read that finds
it there never reaches RocksDB. The log mostly holds small changes to a state, so a thread has to read the state beneath a key's first change. It gives up on a key whose shard was written meanwhile.

That thread is the cost: 0.67 and 0.99 cores for the region, all the time, where all else took 1.75 and 2.7. A player calls once in 35 s and less than half its calls write, so the standby makes a cold read for most writes, on each replica.
It also spares little. In the seconds after a fault the readers took 0.41 and 0.49 of a core for each core of the hosts' loops, against 0.65 and 0.57 without it. A replica does not know which shards its node would inherit.
One that did would follow a third of them here, and by that estimate still cost 12% more CPU. A standby should do better where few actors take most writes, but then the backlog has few actors to load.

## The runs

The longest wait of each fault in ms, the seconds of traffic that the four faults made late, and the servers' cores over the run. Each fault hit the busiest node, 28 to 30 s after the one before. No run had a violation of safety.

| build | machine | pause | kill | power loss | pause | late, s | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `687bd790` | A* | 1,335 | 594 | 913 | 983 | 3.97 | 3.32 |
| the same | B | 1,327 | 496 | 1,057 | 1,106 | 2.29 | 3.40 |
| the same, with three faults, logging the compiler | A | 1,278 | 492 | 995 | | | 2.87 |
| the same, with three faults, profiled | B | 1,262 | 520 | 1,368 | | | 3.34 |
| `687bd790` with preloading | B | 1,106 | 565 | 1,737 | 1,597 | 4.49 | 3.81 |
| oldest first | A* | 1,057 | 500 | 745 | 950 | 1.84 | 3.00 |
| the same | B | 1,044 | 422 | 774 | 913 | 2.20 | 3.41 |
| the same, profiled | B | 934 | 412 | 811 | 877 | 1.61 | 3.38 |
| the same, with cheaper reads (below) | A | 1,229 | 268 | 909 | 840 | 1.50 | 2.53 |
| oldest first, with the standby | A | 1,163 | 537 | 905 | 934 | 1.75 | 3.53 |
| the same | B | 987 | 750 | 909 | 901 | 4.23 | 4.47 |
| oldest first, with preloading | B | 1,180 | 330 | 1,008 | 979 | 1.96 | 3.48 |
| **as kept**, on `054621e7` | A | 1,024 | 479 | 823 | 831 | 1.39 | 2.83 |
| the same | B | 1,319 | 461 | 942 | 983 | 1.95 | 3.00 |

"As kept" reads a shard's keys at once (see below), and has other changes of that hour too, so its lower CPU is not ours. Oldest first made no difference to the CPU that we could see. Preloading took 12 and 2% more than
the runs on B without it. Most of these runs, old and new, missed the bench's verdict. Two that we read missed rule 7, in 1 and 4 windows of 133, each worst after the killed node's return.

\* The hypervisor took 96 and 30 CPU-seconds from these two runs, and under 9 from any other.

A silent fault can cost less than 840 ms, since the silence is counted from the last heartbeat. In the two runs as kept, 14 to 61% of the region's calls were late in a fault's first second, and
14 and 36% in the next second of the first pause. Of the other seconds up to the sixth, one had 3% late, one 2%, one 1%, and the rest under 0.5%.

Harder cases, with the longest waits in the same order:

| case | machine | `687bd790` | oldest first |
| --- | --- | --- | --- |
| Six faults 18 s apart, so that an heir may be 10 s old: a pause, a kill and a power loss, twice | A | 1,409; 938; 823; 836; 885; 852 | 1,114; 498; 819; 778; 680; 831 |
| 59,000 calls a second | B | 2,834; 1,180; 1,155; 1,057 | 2,310; 713; 999; 856 |
| Two regions 95 ms apart, from `failover.toml` at 0.04 | A | | 901; 377; 1,139; 1,073 |
| the same | B | | 1,442; 532; 1,098; 1,081 |
| two regions, as kept | A | | 1,466; 578; 1,081; 1,139 |
| 59,000 calls a second, as kept | B | | 2,441; 909; 1,229; 958 |

In the six faults 30 calls failed with oldest first, 26 of them in one kill, against 3 before. All 30 were tentative updates that were rejected as lost with their host or overtaken, and we did not tell which. We did not run `59c08414` again.

## Tried, and not kept

- **Putting off a shard's first reading of its idempotency keys** by 0.4 to 0.8 s, to spare the store those scans. It was part of `cffbee2a`, and so of every run of oldest first but those "as kept". A reviewer saw that it
  widens [a gap in promise 5](../docs/promises.md): a shard that loses its store before it has read its keys refuses every keyed update. We had not shown a gain from it alone, and took it out (`ff75da86`). The two runs
  without it are within the spread of those with it, or a little worse.
- **Cheaper reads.** On a million keys, a read of RocksDB took 29 µs. With indexes held whole in memory, and no caching of the blocks that a load reads, it took 21 to 22, and with blocks of 4 KiB as well, 17 to 21.
  In the cluster that saved about a quarter of the readers' CPU, or 2 to 4% of all. But we reckon such indexes at 0.4 to 0.7% of the data, outside the store's budget for memory. Mapping the files gave 19 µs, but a bad sector
  would then end the process, where today the replica is mended.
- **A smaller window**, of 96 loads in messages of 32, and **a JVM that compiles no branch away** (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`). In short runs on A with one pause, the longest waits were
  893 and 1,425 ms with the first, 889 and 1,036 with the second, and 942 and 1,073 with neither. That shows nothing either way.

## Still missed

- **A busier heir.** At 59,000 calls a second the first pause took 2.3 and 2.4 s. The order helps only while an heir's loop serves the backlog faster than it gathered. We did not profile that case.
- **Calls that also cross regions.** The other region must hear of the heir and send the call again, which adds a round trip or more to the 860 ms. In the two-region runs of 1,442 and 1,466 ms, the slowest plain calls within the region took 1,110 and 1,237.
- **Tasks** make their nested calls only after their own actor is loaded, so they are the slowest calls within a region. In the pauses of 1,229, 1,319 and 1,425 ms, the calls over 1,200 were one, four and two tasks.
  No plain call took over 1,157. Each of those was the first fault of its processes.
- Nothing here was run at full size, on separate machines, or with idempotency keys, for which a cold update makes a second read.
- Loading during the 400 ms in which a host is only suspected was not built. The heirs would have to be told which actors the callers are waiting for.
