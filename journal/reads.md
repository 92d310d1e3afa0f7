# Reads: a fence check for each, or a lease

## The problem

A read of a single-instance actor must not come from an owner that has been replaced. There are two ways to know.

**A fence check.** The reply waits for the loop's next commit, which succeeds only if the epoch still stands. It needs
no clock. All of a loop's reads share one check, and under mixed load they ride on a commit that leaves anyway.
(Since these measurements, reads have [a check of their own](beat.md), which waits for no sync.)

**A lease** (`host.lease_ms`, `core.shard.Tenure`). A read of an actor with nothing unconfirmed is answered at once, while
the shard's last successful commit or check *began* less than a term ago. A new owner waits a term after its fence. A
read in the second half of the term starts a renewal.

## Measurements

players.toml at scale 2, shortened to 15 steady seconds, on a quiet machine with 32 cores. One run each.

| | fence checks | lease of 500 ms |
| --- | --- | --- |
| calls a second | 200,058 | 200,058 |
| server cores | 2.68 | 2.71 |
| calls, p50 / p99 / p99.9 ms | 6.6 / 11.0 / 14.7 | 2.7 / 9.2 / 12.5 |
| reads on time | 99.993% | 100.000% |

The same at scale 0.3, with the busiest node killed and later restarted, on twelve busy cores. Two runs each.

| | fence checks | lease of 500 ms |
| --- | --- | --- |
| p99 in the second of the kill, ms | 688, 307 | 766, 889 |
| seconds lost | 7.64 (a starved run, late before the kill too), 0.38 | 0.64, 0.67 |
| p99 while shards move back, ms | 42 to 80; 9 to 52 | 313 to 434; 319 to 369 |

## The choice

Fence checks stay the default. We expected leases to save CPU, and they saved none: the commits that reads ride on
leave anyway. They take 4 ms off the median of calls that have 20. For that they add their term to every failover and
every planned move, and they make a right answer depend on clocks: a machine that is suspended along with its clock
would wake and serve stale reads.

Leases remain as a setting, for mostly-read work on slow disks, which was not measured. `LeaseTest` runs the simulator's
faults with them. A giver could hand back its lease, so that planned moves need not wait; that is not built.
