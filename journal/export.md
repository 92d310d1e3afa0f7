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

[The figures](measured-costs.md#the-data-tools) for small actors pass the aim of 200,000 a second by two to five times, so nothing was tuned.
In five regions, an export of 100,000 through the kill and restart of a region's only node took 11 s, and gave each actor once.

Large actors were first exported at 25 MB a second. With 200 of 4 MB on three nodes, which shared three cores with a Java reader:

| change | seconds | MB a second |
| --- | --- | --- |
| None, measured again | 6.5 to 8.8 | 105 |
| Steps of four times the largest actor. One of 2 MB held a single actor, so the nodes and the reader took turns. | 4.1 to 4.5 | 185 |
| And a filter on each file's shards and kinds of key. A seek read the next block of every file, which was often another shard's whole actor: 44% of the nodes' time. | 2.3 to 4.1 | 260 |

The last line is of another cluster, whose files lay differently. Why the first measurement was four times slower than the second is not known; the machine was busier.
Keeping large values in files of their own would end those reads too, but snapshots, parity and the scrubber know only one kind of file, so it was not tried.

## Putting one actor back

It is a keyed update with `ifVersion`, so retries, moves and failovers need nothing new. Its argument is a delta from the present state and a checksum of the result, since a state may have 8 MiB and an argument 1.
To send JSON would let an operator edit a state, but would lose the fields that only another build knows, and which objects are shared.
For a multi-instance actor it goes straight to the sequencer, and runs where letters do, when the running state is the saved one. Copies get it as any other push, so no journal has to know of it.
Less rested on a deleted actor's never coming back than was feared. The one trap was its last reminder, which tidies up by deleting it again (`revived-actor-is-tidied-away`).

## What went wrong

Six classes of tests failed, because they placed an actor by a query. Nine more passed with their actors in other regions than they meant.
Those were found by printing the test's line wherever a query met an absent actor.
