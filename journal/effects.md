# Effects: letters, reminders and deletion live in the header

**The problem.** A gift of gold made with a task can stop between `spend` and `earn`. A game also needs things to
happen later, and actors to end. Each must survive what state survives (crashes, handovers, a leave, a restore), and
cost nothing where it is not used. [The guide](../docs/effects.md) says what was built.

## Where letters and reminders are kept

| option | for | against |
| --- | --- | --- |
| a key for each, in the shard's outbox | a long backlog is not encoded again | a handover, a leave and a backup must each learn to page through them |
| **in the actor's header**, with one mark in the outbox and one alarm key | all of those already carry the header | the header is encoded at each save, so the backlog is bounded at megabytes |

Only the second was built. Neither `Handover` nor `ShardEvacuation` changed. An actor with no effects has no byte more on
disk: a boolean of its header became a set of flags. A host whose types have no effects never looks for alarms.

## Exactly once, without keeping every sender for ever

The outcomes of calls are kept for twenty minutes, and a partition can last longer, so ids of calls would not do. The
receiver must keep each sender's last number, and a treasury has millions of senders.

| option | verdict |
| --- | --- |
| keep every sender | Correct and cheapest, but a popular actor's header grows without end. |
| forget after a time | Wrong. Planted, it broke 144 of 300 seeds. |
| forget after the sender's farewell | Wrong, for a stale delivery can follow the farewell. Planted, it broke 4 of 300 seeds. |
| a handshake for each burst | Correct, but a round trip before every first letter. Not built. |
| **a farewell, and a horizon on stamps** | Correct under any clocks, and one round trip unless they are seconds apart. |

The last is the at-most-once protocol of Liskov, Shrira and Wroclawski (1991), with the stamp made durable so that a
sender that is turned away can safely raise it.

What the farewell costs: one region of three nodes, 20,000 players, 8 s a row, on a machine that was busy with other
work and with its data in memory. Each cell is the CPU of all nodes for one call, in microseconds, from the second of
two passes. The first row is the same code in all three columns, and shows the noise.

| | farewell, run 1 | farewell, run 2 | keep every sender |
| --- | --- | --- | --- |
| `earn`, 10,000 a second | 86 | 89 | 101 |
| `give` to many, 10,000 a second | 226 | 196 | 174 |
| `give`, all to one, 5,000 a second | 403 | 477 | 288 |

So a gift costs two to three plain updates, and the farewell is perhaps a fifth of that. It was kept, because the
other column's header never shrinks. I expected the one receiver to fall behind, with some 17,000 senders in its
header; its last gift arrived within 40 ms in every run. On an idle cluster a gift was seen by its receiver after
11 to 16 ms (medians).

## Deleting is a state

Removing the record would let a stale pointer, an unused claim or a minted key create the actor again. `PlantedBugTest`
plants that. A new standing in the ownership protocol would have needed its own rules for pulls, handovers,
leaves and copies. Instead the state becomes five bytes that reject everything, and no protocol changed. The price is
that a key is never free again, and its mark never goes.

## A deletion does not trust the wall clock

At first expiry was an ordinary reminder, and a host whose clock stepped a week ahead deleted every match that it held.

| option | verdict |
| --- | --- |
| ask other hosts for the time | A region's hosts share a time source, and so its faults. Not built. |
| run every reminder on the shard's clock | That clock stands still without an owner and falls back in a crash, so each failover would delay every reminder. Not built. |
| **the wall clock says when to look, and the shard's clock whether to delete** | Late at worst. Reminders stay punctual, and agree with `context.now()`. |

A shard saved its clock only along with a write, so an idle one that restarts often would never have finished a term.
One that has alarms now saves it every two minutes.

## A ring of full actors

Giving an actor more room for the one that it writes to freed pairs, but three hubs in a ring still stalled. More room
for every full sender would let outsiders fill the ring to the next limit. So a delivery says how full its sender is,
and fits if the receiver is no fuller. The fullest of any ring can then pass one on, and outsiders stop at their own level.

## Dead letters stay with their sender

A letter whose update threw a `NullPointerException` was treated as if its receiver had declined it. With no fallback it left one line in
the log and was gone, and so was a reminder. Reading each way out of a letter's turn showed the same for a dropped method, unreadable
arguments, a state that grew too large, a region that had not joined, and the last link of a chain of fallbacks.

| where to keep them | verdict |
| --- | --- |
| an actor of the runtime's own for each region | A second delivery, which can itself be cut off or full, and a hot actor after a bad deploy. Not built. |
| keys of their own in the shard | A handover, a leave and a backup must each learn of them. Not built. |
| at the receiver | It does not know whether a letter has a fallback, and one bad receiver would fill up from all its senders. Not built. |
| **in the sender's header** | The letter moves from one list to another in one save, and all that carries a header carries it. |

The acknowledgement now says which rejected letters failed, and why, in one byte. It has no text, since a receiver keeps it for every sender.
To be found, a sender keeps its mark in the outbox, so a shard's new owner wakes it and counts its letters in memory. The price is one load for
each such sender at each change of owner. An operator's order travels as a delivery does, and names a range of numbers. A letter that fails
again gets a new number, so a repeated order cannot touch it.

A full list could discard its oldest letter or hold its sender back. It holds the sender back, because a letter may be the only record of
some gold. A letter to a deleted actor is not kept: matches expire every minute, and no retry could succeed.

In the market, a cursed gift throws at its receiver and, two times in three, at its only fallback. Clients order retries at random during the faults,
and the audit requires that each such gift arrives exactly once.

## Hooks

An idle actor is bytes, decoded for each burst, so Orleans's `OnActivate` would run before most calls and
`OnDeactivate` would be skipped by every crash. The hooks with a meaning are those that are part of a confirmed update,
`@OnCreate` and `@OnDelete`. `@OnLoad` is what remains, and the compiler keeps it from changing state.

## Testing

6,000 seeds with a market (3, 7, ... 23,999) passed on the code of commit `6400719`. Of an earlier 600, 501
repeated a letter and 195 had a stamp turned away. Besides the four bugs that `PlantedBugTest` plants, three were
planted by hand in the source: the two ways of forgetting above, and a handover that sets no alarm (56 of 300 seeds).
`EffectsIT` runs the sample on real processes, with kills, cuts, a leave and a clock stepped by eight days.

## What was wrong at first

None of these was found by the seeds, which do not reach megabytes or change builds. Each came from rereading, and has
a scripted test.

- A receiver with 2 MiB of letters took no more. Two hubs that filled up during a partition would have waited for each
  other for ever. Now only a letter that would add to the backlog waits, and a fuller sender gets room.
- Removing `@Expires` left the old reminders, which would have deleted actors in use.
- A letter for a method that the receiver's build lacked was rejected, so a rolling upgrade could lose it. It waits.
- Each retry of a slow task started its blocking work again beside the first.

## Not done

- A letter cannot start a task, so an update cannot durably cause I/O.
- There are no periodic reminders. One that asks for itself again stops if its update is rejected.
- If a build has no effects at all, reminders set by an earlier one wait until a build has some.
