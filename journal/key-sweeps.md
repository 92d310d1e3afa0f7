# Keys at a region's scale

An update with an idempotency key leaves a record in its shard for 20 to 30 minutes. The busiest region of `peak.toml` would hold about 100 million, or 100,000 in each shard.
A filter in memory spares a new key a read of the store. Every ten minutes a *sweep* scans the shard's records, deletes the expired ones and builds a new filter.
[The filter had been sized for this](many-sockets.md#keys), but no run had lasted until a key expired.

## The run

Three nodes of two loops shared a virtual machine of 8 cores with 16,000 players, who made 24,000 calls a second for 36 minutes. That is 10,600 new keys a second.
We changed `tern bench-sockets` for this run, so that its players fell into 192 of the 1,024 shards. Each of those came to hold about 100,000 keys.
**That is a full region's keys in each shard, but 19 million in all. We did not run 100 million.** No answer was wrong.

| | measured |
| --- | --- |
| new keys that read the store, in the tenth minute, with a filter that had grown from nothing | 1.4% |
| the same after the first sweep, up to 100,000 keys a shard | 0.4% |
| disk on each replica, its log included | about 60 bytes a key |
| windows of 10 s that were not 99% on time, before any key expired | 1 of 120 |

The reads are `tern_host_outcome_read_total`, less the one update in fifty that is a true repeat. The filter's size was not measured again: it was 1.7 bytes a key.

## Deleting keys stopped the region

The first sweep that had ten minutes of keys to delete was spread over a minute. **For 100 s nearly every call was late,** with a p99 of up to 942 ms.
The nodes spent about 300 s more CPU on some 6.7 million deletions. That is 45 µs each, about as much as a call, and they came at ten times the rate at which the keys had.

A sweep is now spread over up to nine minutes, with up to 5 s between pages, and the next begins ten minutes after the last one *began*. So keys go at about the rate at which they came.
The pause also shrinks with the keys that have come since the sweep began, so that a shard which has grown hot cannot outrun it.

To compare without waiting half an hour, we restarted the nodes on a copy of the long run's data, with a sweep after 65 s that took keys for five minutes older than they were. The long run was not repeated.

| sweep | on time, in six windows from about its start | µs a call |
| --- | --- | --- |
| over one minute | 99.98%, 87%, 36%, 10%, 1%, 0% | 77 to 193 |
| over nine minutes | 99.8%, 99.96%, 99.9%, 99.4%, 99.7%, 99.6% | 79 to 95 |
| the same again | 99.9%, 99.99%, 99.97%, 99.1%, 99.5%, 97.7% | not noted |

The work is spread and not saved. It adds about 20 µs to each call of this load, which no run of under 20 minutes shows. Only dropping a generation of keys whole would remove it, and that
[was not built](many-sockets.md#keys). There is also a price in memory. A shard has two filters while it is swept, which with many keys is now most of the time and not a tenth of it.
That would have halved the number of keys that a copy can tell apart while its store is away, which promise 5 rests on. So the filters may now take half of `host.memory_mib`, where they took a quarter. The room comes from idle actors.

## After a failover

An heir sweeps all the shards that it has taken, at once and at full speed. Here that is 6 million keys, and took 5 to 11 s. We tried pacing these first sweeps to 200,000 keys a second on each loop (commit `719375d1`).

| first sweeps | on time in the 10 s after a node was killed |
| --- | --- |
| at full speed | 88.9%, 81.3%, 70.7%; and in the long run, 81% and 44% in two windows |
| paced | 94.7%, 95.8% |
| paced, and slower for each deletion (commit `df00e27b`) | 99.0% |

**The pacing was taken out again.** If the store goes away before a shard's first sweep has ended, its copies refuse every update that has a key. That is a [known gap](../docs/promises.md) in promise 5, and any delay widens it.
It should be safe to pace only a shard that holds no key of a copy, or to store the filter. Neither was built.
