# Quarantine: whom to ban when runs keep being stopped

Stopping a runaway run saves the node, but only after the run has held its loop for some hundreds of milliseconds. Whoever can repeat the call can repeat the stall.
[The operator's page](../docs/operating/quarantine.md) has the rules. This page says why they are as they are. The options below were weighed and not built, and the
thresholds were chosen and not measured.

## Whom to ban

Banning the actor lets one player close a lobby, and banning the method lets him close the game. So the caller is banned first, and only leaks that have ended nodes earn a wider ban.
A host did not know the caller of an HTTP call or of a forwarded one, and the id of a keyed call is different each time. So a node that passes a call on now names its caller
in it. A name that a client gives is ignored. A call with no token carries nothing more than before, unless it is forwarded.

A sequencer gets updates in batches that name a player only for the sake of his letters. The copy that accepts an update also runs it, and knows the caller, so it is the copy that bans him. What is left is a backlog that is
poison only on the sequencer's state, as after a partition. A ban on that [threw honest updates away](bugs/E12-a-ban-throws-away-accepted-work.md), so there is none: each update is run, and the sequencer pauses after a stop.

## Letters and reminders

At first a letter was held against its sender. One player could then have a hub banned with three letters, or a type's reminders with sixteen. Now the player's name is stored
with each letter that his call causes, behind a flag in a byte that was there already, and travels in the delivery. It is looked up only when an update has asked for an effect.
An actor's own reminders do not pass it on, or banning a player would slow the repeating reminder of every lobby that he had happened to open.

The same name divides the room for dead letters. Refusing a player at 64 KiB is not enough, since a burst of 1 MiB gets in before its first letter fails. So only
64 KiB of his count against the others. A letter's turn is never refused for its player's share, because the honest letters behind it would wait too.

## One rule

A ban refuses an offender's new calls, and never destroys work that was accepted. Accepted work has to be run, so the way to bound its stops is to accept no more of it:
a player whose letters are stopped may cause no new ones. What has cost a node must not run again, and waits in its place.

## A throttle in place of wide bans

Stops by five players on one actor, or sixteen on as many, earned a ban on "any player". It was stored, told to every host and listed for the operator, and for ten minutes it refused everybody's calls of the method for 100 ms after each stop. Likewise for "any letter", and for a service on every actor.

| option | verdict |
| --- | --- |
| Ban only the one caller | Not built. A bug that all players meet would cost each of them three stops, and fill every loop. |
| Rest the method after any two stops in a row | Dropped before it ran. Two players could have had others refused, where it had taken five. |
| **Each loop throttles by what it has just seen** | Chosen. |

`StopThrottle` acts only while a method's stops come within a second of each other, and five callers have been stopped in it on that loop. One that speaks for many counts once for each actor. If the last two stops were one caller's, only he rests. Nothing is stored or sent, and the bans of that kind that an earlier release stored are dropped.
The simulated bounds of ten stops a second hold as they did. No real node was measured under such a crowd.

One widening stays. Once the leaks of five players have ended nodes through one actor, or those of sixteen through as many, the method is closed to all: a throttle cannot bound what costs a node each time.

We first had one stop bring back any ban that had just lapsed. That kept others' letters waiting behind a leaker's for ten minutes more, so it does not hold for bans on letters.

## Where bans are kept

A record in each actor would not see a caller who walks over many. A record in each shard would need gossip, and tombstones for releases. Instead the owner of shard 0 is the region's `BanRegistry`. It
gets its fence and its failover from the shard, and sends nothing while there is no ban. Each host also applies the rules to its own offences at once, so a burst is cut short even while the keeper is away.

A ban is tested where the run would start, after the search for an earlier outcome. At the door it would have missed the calls that are already queued, and hidden the outcome of an update that was applied before.
While there is no ban, the test is one read of a field.

The answer is `FORBIDDEN` and not a refusal, because callers retry refusals, and slow all their other calls for `OVERLOADED`.

## What the seeds found

At first every stop in a copy's rebase counted as an offence. In seeds that stop runs by chance, a tentative view then lacked honest updates. Then only an update that was stopped in two rebases counted,
but the ban that three of those earned still kept innocent updates of the method out of the view, against promise 3. Now no stop in a rebase is an offence, and no ban reaches a view.
A copy [keeps its old view](stopped-runs.md) instead, which also bounds the stops.
That also showed that a ban which stops at copies had earned could make a sequencer reject accepted updates. So a ban on players does not reach a backlog.

## What is left

- Players behind a service cannot be told apart. One who controls 5 actors that send letters can slow the letters of one method on a loop, while their stops come in a row.
- A stop cannot be traced to its arguments or to the state. So a player who calls another's spoiled actor three times is banned too, for ten minutes.
- A run that costs the only host of a region is not recorded, because the keeper is on that host.
