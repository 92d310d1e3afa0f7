# An epoch bears its owner's token

## The problem

A store that has gone back grants its epochs again. An owner from the lost history then has the same number as one from the new, and the store [confirmed the batches of both](bugs/T9601-a-test-kept-an-owner-of-a-lost-epoch.md).

## The rule

The store's adapter draws 32 random bits for each fence (`EpochToken`). The store keeps them beside the epoch, and they go with the shard when it moves to another group or is shipped to a standby.
Each batch, check and read bears them. With the right epoch and another token, a batch or check is stale, and a read fails. So is a late batch that a witness gives back, and so is one with no token at all.

| option | why not |
| --- | --- |
| The id of the cold start under which the epoch was granted | PostgreSQL has none. And a replica that replays an old fence would give it a token which its neighbour, having applied it under the last release, lacks. |
| Skip epochs after every cold start | Two starts on the same old disks skip to the same number. |
| 64 bits | It doubles the cost. Two owners of one epoch now pass for each other once in four thousand million times, as a damaged frame passes its checksum, and only after two bad disks. |
| Let a batch with no token pass | Old logs do not need it, since their fences have none either. A caller that forgot its token would be unsafe, and no test would say so. |
| Call the old owner's batch too early, which stops the region | A store may have lost only the fence. The batches behind a stale one would then fail for ever, and hold up their pipeline. Witnesses find out what was lost, as they do when the store is an epoch further. |

## Old data

A flag in the shard's number says that a token follows. So the entries of every earlier log read as they did, with the token 0 in both the fence and its batches. A shard's state has a like flag in its epoch, and its row in the tables is four bytes longer.

PostgreSQL's `shards` gains a column, and its two functions an argument (`owners.sql`). A host's connection that finds no such column adds it, in one transaction and under the schema's lock. Every connection looks, since a failover can bring back tables from before.
`tern backup --stopped` reads old tables as they are.

## What it costs

| where | bytes |
| --- | --- |
| A batch, a check or a read, on the wire and in the log | 4, and 5 for the 128 shards whose number took one byte: 4.1 on average |
| A fence, and its answer | The same, and 4 |
| A shard's state, in memory and in the tables | 4 |

The store compares one more number for each batch. These were counted, and nothing was timed.
