# PostgreSQL as a second store

**The problem.** A team that already runs PostgreSQL should not have to learn a second replicated store. The `Store`
port is narrow, but its contract is strict, and a database has its own ways of passing off a loss as saved.

## The shape

| choice | instead of | why |
| --- | --- | --- |
| One stored function for a whole commit | Lock the rows, decide in Java, then write | Between two statements a paused host would hold its shards' locks, and its successor's fence would wait for it. |
| One connection for a loop's commits, merging all that queued | A pool | Pipelined batches would overtake each other and be refused. Merged, a hot key is written once a round. |
| A row for each key | A packed log, folded later | The log is cheaper by trials made for the starting design, but needs a folder, and reads that consult both. Not built: whoever wants the last factor of two has the default store. |
| The directory stays on Raft | A table | It spans regions, and one database does not. |

**A repeat must write.** A commit whose wait for the standbys is cancelled is visible locally. Its retry then finds the
batch applied, writes nothing, waits for nothing, and would confirm what no standby has. So a repeat rewrites its shard's
row. `PostgresStoreIT` cancels both tries.

**Two stores for one region would fork it,** and one wrong URL is enough. So the schema has a random identity, which a
node keeps in its folder, checks on every connection, and compares with its neighbours when it greets them.

## Measured

`players.toml`, three nodes, on one virtual machine of 8 cores that also ran the generator. The stores took turns, on
`5ae5fff`. PostgreSQL 15 had **one copy** of the data, 2 GB of shared buffers and `max_wal_size` 8 GB; Raft had three.
The bench counts only Tern's processes, so we added PostgreSQL's CPU from `/proc`. No run had a safety violation.

| store | calls/s | updates on time, % | p99, ms | calls a server CPU-second | passed |
| --- | --- | --- | --- | --- | --- |
| Raft | 50,000 | 99.87, 99.96, 100.00 | 11, 13, 11 | 63,000, 66,000, 75,000 | 3 of 3 |
| PostgreSQL | 50,000 | 96.5, 96.0, 96.0 | 46, 49, 48 | 45,000, 48,000, 50,000 | 0 of 3 |
| Raft | 100,000 | 98.7, 99.7 | 21, 17 | 87,000, 99,000 | 1 of 2 |
| PostgreSQL | 100,000 | 87.9, 91.2, 88.1 | 63, 55, 66 | 55,000, 68,000, 52,000 | 0 of 3 |
| PostgreSQL, `wal_init_zero = off` | 50,000 | 99.9, 99.3 | 15, 19 | 35,000, 30,000 | 1 of 2 |
| PostgreSQL, `wal_init_zero = off` | 100,000 | 93.5, 97.7 | 31, 24 | 41,000, 45,000 | 0 of 2 |

A tail of 45 ms first looked like a delayed TCP acknowledgement. It went away with `wal_init_zero`, so it is most likely a
new server filling each 16 MB segment of its log with zeros. A server that has run for longer recycles its segments, and may
not show it. The last two rows ran later and alone, so their higher CPU may be the machine's.

So with one copy PostgreSQL costs about one and a half times the CPU of three Raft replicas, and has a longer tail.
Synchronous standbys would add to both; we did not measure them.
