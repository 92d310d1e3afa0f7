# Reading and exporting states

## The problem

A game's back end was written on Tern as a trial, and its first complaint was that nobody could see a player's state or list the players.
A roster kept by the application, and a query for each, gave 2,800 actors a second. And 300 queries of unknown names stored 300 actors, each fixed to the region that asked.

## Absence

| option | verdict |
| --- | --- |
| Trust the nearest replica of the directory | It lags, so a confirmed update is missed. Planted as `absent-by-a-hint`. |
| Ask every region | One region that is away would refuse all such queries. |
| A read at the directory's leader | It saves an entry in the log. But a claim also passes the check after a cold start, and two guards against a second directory, which would all be written twice. |
| **A claim that puts nothing** | Chosen. It is right exactly where a claim would have won. Without the check it is `absent-by-an-unchecked-directory`. |

Each query of an absent name now costs a round trip to the directory, where only the first did. A query that finds its actor takes no new step.
A query that arrives behind an update waits with it, so the two keep their order.

A copy of a multi-instance actor still creates its sequencer, since it must follow one to hear of the first update. That has version 0, and is never shown.
Nobody knows of the watchers of an absent actor in other regions, so each such topic asks its own replica of the directory twice a second.

## Scans

| option (only the last was built) | verdict |
| --- | --- |
| Read each region in turn, and drop repeats | Memory grows with the data, and an actor that moves against the reader is missed. |
| Reuse the backup's capture | It holds a whole shard and a session, and speaks a protocol that no client may. |
| **Merge one range of one shard from all regions** | Chosen. No node keeps anything, and it travels as a query, so routes, retries, tokens and the simulator come with it. |

A store's key begins with the length of the id, so a type lies in up to 1,025 runs. A scan seeks from run to run, and no stored byte changed.

One shard at a time would take 1,024 round trips between regions, or four minutes for ten actors. So a cursor holds several open shards.
Their number doubles from 4 to 128, and falls when a step brings over 2 MB. One position for all of them would be a shorter cursor, but with large actors nearly all that was read would be thrown away.

Clients are not told the values of added fields. Had the Java client decoded states without them, it would have shown what the class says today, and not what the actor sees. It asks for them, as an operator.

## Speed

[The figures](../docs/operating/data.md#speed) for small actors pass the aim of 200,000 a second by two to five times, so nothing was tuned.
In five regions, an export of 100,000 through the kill and restart of a region's only node took 11 s, and gave each actor once.

Large actors are the gap, and it is open: 25 MB a second, where `get` of a loaded actor gives 450. Every interface is as slow, and in a profile the store's readers lead, copying from files.
The guess, not tested, is that each shard's seek reads whole blocks of 4 MB at several levels, even if the shard is empty. Keeping large values apart from the keys would end that.

## Putting one actor back

It is a keyed update with `ifVersion`, so retries, moves and failovers need nothing new. Its argument is a delta from the present state and a checksum of the result, since a state may have 8 MiB and an argument 1.
To send JSON would let an operator edit a state, but would lose the fields that only another build knows, and which objects are shared.
A multi-instance actor is refused: its update would have to be journaled and run at copies. So is a deleted one, since much rests on its never coming back.

## What went wrong

Six classes of tests failed, because they placed an actor by a query. Nine more passed with their actors in other regions than they meant.
Those were found by printing the test's line wherever a query met an absent actor.

## Designs that are not built

**Change feed.** A second index, not a log. For a type with a feed, each save also puts `f/type/ticket -> key` and deletes the actor's previous entry (the ticket is in its header). Tickets rise across epochs, so the cursor is one ticket for each (region, shard), kept in the shard under a consumer's name. A read scans the index and fetches the present states: at least once, coalesced, bounded by the number of actors, so no consumer is ever too far behind. An installed handover is a save, so moves need nothing; order for each actor is by (era, version), and a new era says that versions went back. No gap after an export: take the tickets first. Cost: a put and a delete for each save; save them only for the first change since the last read. ShardScans has the fan-out. For every version rather than the latest, a bounded log is needed.

**Migrate.** `@MigratedFrom("old") static T f(Old)` in StructWriter where AddedValues.lackingFrom fills a field; count the rest by a scan that looks for the tag; visit by StateRestore with the reloaded state; `tern check` asks for that count.
