# Ticks, events and presence

In a trial of a game, a deploy stopped every match for good, since timers die with their host. Ten lines of chat cost a watcher 58 KB. And no actor could learn who was connected.

## Reminders that are due together

2,000 of one actor took 14 s. Sixteen fired for each ringing of the alarm, the index rests for 100 ms between sweeps, and each firing wrote the whole header.
Now those that were due at the ringing go on after the next commit, with no alarm, and a turn saves once. For that, a letter that is run again starts from the state before it, and no longer from the saved one.
A chain with no delay keeps the old pace, or one actor could spin for ever.
The last of the 2,000 is now 79 ms late, in one run on three nodes that shared three cores. The two changes were not measured apart.

## Ticks

| option | result |
| --- | --- |
| A timer, and a reminder as its watchdog | What the trial did. Matches froze for 1.8 to 2.5 s. |
| A reminder that repeats by alarms | Each tick would write two keys and scan, and be up to 100 ms late. A new host first looks after 0.5 to 1 s. Kept for periods from 10 s. |
| `@Every` on a method | Every match that ever was would tick. |
| A stored reminder, run from a timer, with a mark in the outbox | Chosen. The mark is the one that letters use, so a new host wakes the actor as it opens the shard. |

Twelve matches ticked at 20 Hz on three nodes, and one node was killed. A TypeScript watcher saw gaps of at most 331 ms, while the slowest plain update took 246 ms. That is one run.

## Events

| option | result |
| --- | --- |
| An effect, pushed by the host from memory | It would send each event once. But a failover or a slow socket would lose events, and relays, sockets and both clients would each need a queue. Not built. |
| A watch whose argument is the follower's position | No two followers would share a query. |
| A log in the state, a shared watch of its last 300 ms, and a query for gaps | Chosen. No protocol changed. A busy log sends each event several times, which a cursor at the host could trim. |

## Presence

A watch already renews every 5 s. Its host passes that on to the actor, which keeps a reminder of the `left` update and puts it off. So presence survives whatever reminders do, and needs no word from a region that has gone.
To tell the actor when a standing query ends would be prompter, but a crash would skip it. A client does not tell its host when it closes a watch, so a leave takes 7 to 12 s.

At first a node renewed for its sockets, and a lease ran out whether or not the actor could have heard of a renewal. [C902](bugs/C902-cut-off-player-stays-present.md) and [E906](bugs/E906-a-trades-lock-makes-watchers-leave.md) tell what replaced that.
