# A busy host dozes between beats

## The problem

A host woke for each round of each client, for each other region's messages, and for its timers. [A wake-up leaves every cache cold](call-path.md),
and nearly all that it led to then waited for the beat anyway. Each turn with an update of a shared actor also costs a round trip to a neighbour.

## The design

Once a commit of three or more shards has left, the loop sleeps on a second epoll set, which has only the sockets of its own region's nodes.
The store's answer, heartbeats, tasks and exact timers wake it as before. Clients, other regions and loose timers wait until just before the
next beat. How long before follows from how long that turn has lately taken. If the loop wakes too late, the commit leaves at once.

It stays awake:

- for a second after any client has sent six times in 4 ms, since that client may be waiting for each answer. **So a busy client with no `linger` gains nothing;**
- after it has read over 60 KiB in a beat, so that no sender is held back by a full buffer;
- where reads trust a lease, or there is no epoll;
- for one beat in eight, in which the pacer sees whether calls arrive during commits. That decides on the long beat.

## What was tried

The loads are those of [the call's path](call-path.md#the-measure). The figures are for all three host loops.

| design | load and beat | cores without; with | wake-ups a second |
| --- | --- | --- | --- |
| Clients wake nothing, but are read in any turn | singles, 7,500/s, 4 ms | 0.454; 0.436 | 2,879; 2,071 |
| Clients are read only before the beat | the same | 0.432; 0.418 | 2,803; 2,327 |
| **The same, and loose timers wait too** | mix, 12,000/s, 8 ms | 0.697; 0.546 and 0.561 | 2,875; 1,759 and 1,628 |
| | `players.toml`, 100,000/s | 0.831; 0.663 | 2,435; 1,304 |

The first two pairs ran side by side. The three runs of the mix took turns on a very busy machine, and the store's loop took 0.21 cores in each.
Its last run also has the cheaper release of a task's updates. With two such clusters at once the four cores were overloaded, and dozing gained nothing: 0.727 and 0.736.

The runs of `players.toml` took turns too. In the second the store's loop also took a quarter less, with fewer rounds, so part of that gain is not the doze's.

We expected much from the first two, and nearly dropped the idea. It pays only with the long beat and with shared actors, and we did not measure those two apart.

## What it costs

An answer from a copy used to leave at once. On a dozing host it waits for up to a beat, as all other answers do. A call between regions may wait so at both ends.
In the median 5 s of those runs, 99.8% of calls were on time without dozing, and 99.3 and 99.6% with it. The worst 5 s had 99.5%, against 89.8 and 98.7%.
The machine's load rose meanwhile, so **this needs runs on quiet cores, and with five regions.** The simulator's loops never doze.
