# Trades

A trial of a game wrote its own two-phase commit from letters, with escrow and an actor for lost property. It conserved gold, but took 66 ms in a region and 179 ms across two.
And it was not isolated: right after the trade was done, a far buyer lacked his item 7 times of 12.

## Who decides

| option | result |
| --- | --- |
| The task, with the decision in its log | The first sketch. Votes would have to find a run, and the log would need steps for tickets, acknowledgements and forgetting. Not built. |
| An update, as `UpdateContext.together` | It would save the task. But an update that waits for votes breaks the batch that it is in, and locks its own actor. Not built. |
| Move all actors into one region first | They would still lie in different shards, and a cut would strand a player abroad. Not built. |
| The first part's actor, to which the task sends the whole trade as one update | Chosen. `core.task` did not change by a line: the trade's outcome is kept, repeated and released as any update's. Holds and tickets are in headers, so moves, leaves and backups carry them. |

The coordinator runs its own part last, in the batch of the decision. So it is never locked, stores nothing before it decides, and a trade takes two commits in a row.
The price is that a trade which its own part will reject first holds the others for a moment.

## What a hold stores

It stores the outcome: a delta of the state, and the effects. To store the call and run it again would be smaller, but a new build or a stop could then fail a part that was committed.

Queries wait too. To answer from the old state would be right only if the trade were not yet confirmed, and to learn that takes the same round trip.

## Tickets, and no timeouts

- A round's name is not enough. A late copy of its `Prepare` takes a second hold, and a late copy of its `Apply` would apply that. So each hold draws a ticket.
- No hold times out, since its coordinator may have committed. So a partition locks the voters that it catches. No atomic commit avoids that.
- `trade-*` in the planted bugs has each of these, and the two rules for backups.

## Deadlock

To take the holds one by one, in a fixed order, would cost a round trip each. So they are taken at once, with wait-die. A trade of two holds nobody while its only `Prepare` waits, so that always may wait, and the buyers at one seller are served in turn.
A coordinator that is itself held by an older trade lets go of its voters. That settles two players who buy from each other at the same moment.

## Backups

A backup reads shards at different moments. While it runs, letters wait. A trade cannot wait, since it holds actors, so it fails. That is the worst limit of this design.
To lift it, a backup would need to note the trades that were decided while it ran, and hold their changes.

## A lost region

At first a coordinator forgot a trade once all had applied it. A restore then took one actor back, the others kept their parts, and nobody could even say which trades those were.

| option | result |
| --- | --- |
| Report the holds whose coordinator went back | It finds only the trades in flight. Nearly all torn trades had long ended. Not built. |
| A table of recent partners in each header | Each later update would carry it, and an auction house overflows any bound. Not built. |
| A log for each shard, which stays where it was written | Cheap to trim. But two players trade in one region, one moves away, and the region is lost with the only record. Not built. |
| Undo the survivors' parts | They have been confirmed and built on, and no update has an inverse. |
| Store each part's delta | It fits only the very state that it was made from, which is lost. |
| A record of the whole trade among each actor's stored outcomes | Built first, since moves, leaves, backups and expiry already handle those. But 50 trades a second make 7 GB a week under one actor. Its move would take half an hour, and every failover and every ten minutes would read it all. |
| The same in a range of keys of their own, and a ring of 65,536 for each actor | Chosen. They are swept twice a day. A restore is refused, unless the loss is accepted, if a ring has dropped a record since the backup. |

A part is missing if its generation and version are later than those of the restored state. Versions alone repeat after a restore, and dates can be wrong.
It is run again in the batch that installs the actor, so an interrupted restore cannot run it twice. A first draft ran it after `install`, which had already woken the waiting calls: an `Inquiry` among them would have dropped a committed hold.
A restored coordinator takes the decision back, so a voter that never heard it follows one that did.

On three regions of one real node, a house made 69,000 trades with 200 players, the last 3,000 after a backup. It then moved to the next region with its full ring, in 2.2 s, and the players' region was lost.
The restore took 15 s, ran the 3,000 parts again, and named the house. All the gold was there.

## Measured

The sample's `Player.trade` over HTTP with an idempotency key, one caller, after 15 s of warming. All nodes and the caller shared three cores of a busy machine.

| | p50, ms | p99, ms |
| --- | --- | --- |
| one region of three nodes: an update | 1.3 | 6.6 |
| a trade | 12.0 | 17.7 |
| three regions of one node: an update of an actor in the next region | 79.1 | 87.1 |
| a trade with that actor | 96.6 | 110.7 |

Then 24 callers traded among 60 players for 30 s, through a cut and a kill. 2,904 trades were made and 376 ran out of time. The 63,000 gold and 600 items were all there.
