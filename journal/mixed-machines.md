# Shards follow capacity

This is [not in Tern](unlanded.md). The page describes it as it was built.

A one-core machine was given as much as a loop of a large one. A shard was hot only from 5,000 calls a second, which by our sums is more than such a machine carries.

A heartbeat now gives a capacity: the node's cores over twice its loops. Loads, ballast and the hot threshold scale with it, and a hot shard moves to a much larger host.
We did not try a capacity measured from busy time, since noise would move shards. What a special role costs is reasoned, not measured.
The evidence is `HostCapacityTest`, in virtual time. The simulator's seeds use full capacity throughout.

Two things went wrong first:

- After a failover the hot shard went back to its old, small home, and moved again 1.5 s later. It now goes straight to a large host.
- One more byte in each heartbeat took the busiest of 200 hosts to 12,055 bytes a second, over its test's 12,000. Headroom now rides in the flags.

Not built: store replicas that prefer large machines, and capacity by memory.

The coordinator now looks voters up, and no longer compares all pairs. At 200 hosts a kill cost it 124 to 252 ms of CPU. Together with [assignments as changes](unlanded.md), which is not in, that became 22 to 26 ms for the first
kill and at most 15 for later ones. The lookup's share alone was not recorded.
