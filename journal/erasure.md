# Erasing an actor

## The problem

In a trial, a deleted account's name was still in the files of five nodes after a restart and three minutes. Nothing could say when it would be gone.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| A key for each actor, which is then destroyed | It would cover backups too. But every save pays for a cipher, deltas no longer apply to stored bytes, and the keys need a store that can itself forget. |
| Overwrite the bytes in place | Every file has checksums and parity, and a delta does not say whose it is. |
| Wait until the files have been rewritten anyway | A quiet group never rewrites them. |
| **Empty the rows, then have each replica rewrite its files** | Nothing is paid until somebody erases. |

## Rows

A deletion left more than was thought. A delta may be appended to the last whole state, so the row of a deleted actor can still hold it. A copy that stopped following keeps its state for ever.
The header keeps each client's last results until the next save. So an erasure saves the actor and each copy whole, and without results, which callers already had to bear.

Outcomes under keys of their own are only waited for. Tasks, trades and receipts use them as containers, and each would need its own way of being emptied, with a promise at stake in each. They expire within a week.
The search covers every kind of key that can name the actor, so that a kind which is added later is reported and not overlooked.

## Files

Each search ends by writing a ticket. A replica that has that ticket has the emptied rows, so it needs no word from its leader. It then compacts the shard, and replaces its log.

The log was the awkward part. Old segments are kept as spares, and a segment that is used again has old entries beyond its end. So a purge begins a segment in a fresh file, gives up the spares, and deletes what came before instead of recycling it.
JRaft drops the log only up to the snapshot before the last, and only takes a snapshot after a new entry. The ticket of each step is that entry, and the second snapshot also ends the parity of the old tables.

A replica remembers a purge only until it closes or is sent a snapshot, since the sender may not have purged.

A standby gets the ticket with the region's log, and does the same. It also compacts the table in which it held entries before it could apply them.
A spare has no shards, and so never sees a ticket. It is asked last, with the position that the region's own replicas had reached, and compacts once it has let go of the entries up to there.

With 200 actors of 4 MB on three nodes, one actor's text was in six files, and in none after 6 s.

## Restores

An erasure used to be compared with each state, by lineage and version, because an operator could put an erased actor back. Each backup was told by itself, and a restore guessed from
neighbouring folders which clusters were kin. Two fixes of that were undone: versions mean nothing between siblings, and a rehearsal leaves the same files as a successor.

Both needs are gone. An erasure is final, so nothing is compared. Kinship is a family id that each restore inherits, unless it says that it is a rehearsal.

| where the list could be | verdict |
| --- | --- |
| In each backup | A copy of one is never told, and nothing shows that it lacks anything. |
| Only in the cluster | It is lost with the cluster, which is when it is needed. |
| **One file for the family, beside the backups** | A missing list can be noticed, and refused. It is rewritten whole under a lock, at about 40 bytes an actor, which needs no care for a torn end. |

In a [whole backup](restore-as-power-cut.md), an erased actor's rows are replaced before they are sent, so its data reaches no new disk. To delete it once the cluster runs would have
let its unfinished tasks end, but would have written the data again, and shown it to any early caller.
A bare mark [tore others' trades](bugs/B8001-an-erasure-tears-a-trade-of-others.md), and a mark with only its decisions and letters [refunded what it had applied](bugs/O11203-a-restore-refunds-what-an-erased-actor-applied.md).
Each of those was built up from nothing, and lacked what had not been thought of. So `ErasureMark` goes the other way: it takes the stored actor, and drops what a live erasure drops or waits for.
The mark stays where the actor was, even in a handover, since the times in its header are on that shard's clock.

A region that joins is [sent the records](bugs/O11201-an-erased-actor-returns-in-a-later-region.md). To note which regions have them would save a few bytes each time that a shard opens, and need a row that restores and promotions keep true.

A state that has the very record of an erasure beside it is left alone. It is the deletion, or one that an earlier release let an operator put back.

A final erasure bars the key, so `context.clear()` was added for keys that must come back. A cleared state is a mark like that of a deletion, which stands for an object that is yet to be made.
To reset the fields in place would have been simpler, but `@OnCreate` would then run at the closing or never, and `@Expires` would in time delete the key for good.
