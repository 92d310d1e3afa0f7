# The change feed

## The problem

In a trial, a game could feed a warehouse only by having every update send a letter to a queue actor, which holds 8 MiB.
The feed had to cost nothing while nobody follows a type, and to outlast failovers, moves and restores.

## Where changes are kept

Only the last was built.

| option | verdict |
| --- | --- |
| Read Raft's log | It gives every version. But PostgreSQL has no such log, entries are deltas, and a slow consumer would hold the log up. |
| A log of states | Each change is written twice, and an erasure has one more place to clean. |
| Keys in memory only, and a shard is read whole after a failover | No write at all. But every rolling deploy would send every actor again, two or three times. |
| An index by time of last change, with one entry for each actor | No consumer is ever too far behind. It costs a put, a delete and a field in the header for each save, and leaves a tombstone for each. |
| **A bounded log of keys, in pages** | One append for each actor between two reads, and one delete for each 32. The reader fetches present states. |

Since each state is read during its step, and is confirmed, the order for each actor needs no merging of regions. An arrival is listed like a change, so a region may leave with its log unread.

## Who keeps the cursor

The first design kept a named cursor in each shard. That needs acknowledgements, a way to list and drop consumers, and a rule for two processes under one name.
A cursor that the consumer keeps has 1,024 positions for each region (6.8 KB for five). In return, reads change nothing, and it can be saved in the consumer's own transaction. A shard stops listing a day after its last read.

Everything that breaks the logs has one cure, a new round that gives every actor again: falling behind, a restore, a promotion, a new region. The last could have been cheaper, and is rare.
Each row bears the era of the host that read it, so a consumer is told before it is given a version that went back.

## Cost

Three nodes, the game and the consumer shared three cores. With 10,000 updates a second over a million players, for 12 s, twice in turn:

| | nodes' CPU, s | p99, ms |
| --- | --- | --- |
| listed, and not read | 12.3, 8.6 | 15.2, 15.3 |
| read by `tern follow` | 14.9, 11.7 | 18.6, 17.8 |

An idle consumer costs the nodes 6 to 12% of one core, since each step asks every shard. A question that waits at the shard would end that, and the half second of delay, but a step would then need to end without hearing from all.

## What went wrong

- An entry has the size of its state, so that a step can bound its bytes before it reads any. But it stands for later changes too. On real processes, actors that had grown from 1 to 4 MB were found too large at every step, and the feed stood still.
  The scripted test had used actors that were born large. A step now asks a third time.
- A new cluster that awaited its restore was taken for a stranger, and the consumer was told to drop its cursor. Two of the first 500 seeds found that.
