# Watching: a standing query, and a mark that the watcher keeps

[Leases](watch-leases.md) have since replaced the renewal of each watch, and several changes may be under way.

## The problem

Players must be pushed changes, through failovers and handovers, without going backwards and without seeing anything
called confirmed that is not. A lobby may change 100,000 times a second with thousands watching. Actors that nobody
watches must pay nothing.

## What was considered

Only the last of these was built; the others fell on paper.

| option | why not |
| --- | --- |
| Subscriptions stored with the actor | They would have to be written, handed over and expired, and would enlarge every header. |
| Evaluate inside the update's turn, and push through the gate | The actor pays for each change, and reads get a second path to keep correct. |
| Hold an ordinary query until the version changes | An attempt lives under 2 s, so each quiet watch costs a query a second, and each gateway its own evaluation. |
| Push only "changed", and let clients query | Simple, but an evaluation for each gateway, and three crossings of the WAN for each change instead of one. |
| **A topic at the region's host, which makes ordinary queries** | Chosen. |

The topic reads no state, so the fence, the output gate and forwarding apply with no new argument for their safety.
What it needed of the core is one call, `Activation.changed`, which is a null check in a shard that nobody watches.

An await earns one change. So a slow or dead watcher has at most one value on its way, a lost message is mended by asking
again, and there is no unsubscribe. The price is one value for each round trip, which between regions is 4 to 14 a second.

## Traps

- **Versions do not order tentative views.** A rejection changes the view and not the version. The mark therefore adds the
  epoch and a serial number, which count only within a region.
- **A, then B, then A.** A player who saw B elsewhere resumes at a gateway that only ever saw A. The gateway's shared
  watch finds nothing new in the second A, so the player would keep B. While any listener is ahead, the shared watch asks with no digest.
- **A restore takes versions back.** A topic that survived it would have served its old value to new watchers. It now ends
  them. A watcher that brings a mark from before the restore to a new topic is still just silent.
- **The 5 s renewal hides a missing notification** from the simulator's "eventually". `WatchTest` therefore requires, in virtual
  time, that a change arrives within 300 ms.
- **A wrong guess in a test:** that a view which shows the winner of a seat is confirmed. It may still hold the loser's update.

## Fanning out on the actors' own loops

Sockets are served by the loops that run actors, so a crowd can slow an actor with no help from the protocol.
`clients/typescript/bench/crowd.ts` has one node with one loop take 2,000 tentative updates a second to one actor, while
each of N sockets watches its scores (20 players). Each row is one run of 10 s, on 16 cores set aside on a busy machine.

| sockets | all written at once: pushes/s | update p50 / p99, ms | in slices: pushes/s | update p50 / p99, ms | node's cores, in slices |
| --- | --- | --- | --- | --- | --- |
| 0 | | 3.0 / 5.6 | | 2.9 / 5.5 | 0.32 |
| 1,000 | 19,281 | 4.0 / 16.5 | 19,283 | 3.0 / 5.7 | 0.50 |
| 4,000 | 74,432 | 23.9 / 63.8 | 36,059 | 3.9 / 7.6 | 0.75 |
| 8,000 | 70,400 | 69.4 / 244.6 | 22,493 | 4.0 / 11.8 | 0.71 |

A second run in slices, on a later commit whose p99 with no sockets was 8.1 ms, gave 18,579, 31,659 and 18,638 pushes a
second, with p99s of 9.0, 8.2 and 18.2 ms. The run without slices is `Fanout.slice` less its test of the time.

Slices of 0.5 ms in every 1.5 were kept: 8,000 watchers of one loop get two or three values a second instead of nine, and the
actor stays within its 20 ms. Why 8,000 sockets get fewer pushes in all than 4,000 was not looked into. Handing a value
to each listener is not sliced, and is the likely cause of the p99 that remains.
