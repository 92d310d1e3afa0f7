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
- for the end of one commit in eight, at which the pacer sees whether calls arrive during commits. That decides on the long beat.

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

## Cold calls waited for two beats

[The peak](half-length-runs.md) then missed 44 windows after its faults. We counted the reads of the store that ended in a later commit than they began in.
It was 55 to 70%: a load takes 1.1 to 1.4 ms, and the loop left under 0.5 ms for it. Such a call waits up to 16 ms before its commit leaves.

| option | verdict |
| --- | --- |
| The commit waits for its loads | Not built. It would miss the round that the other hosts share. |
| The short beat, or no doze, while actors are cold | Not built. The tail of loads lasts for minutes, and so would the cost. |
| **Wake earlier, by twice what loads have lately taken** (`LoadLead`) | Kept. It is at most a third of a beat, and 0 below two loads of single-instance actors for a hundred shards committed. |

Now 12 to 14% miss their commit. Those are mostly calls that came during the lead, and so have not waited before.
One region of the peak, with 480,000 actors, lost its busiest node from 35 to 43 s. These are one run each, in turn, on five busy cores.

| on time, %, in the 5 s before | 30 s | 45 | 55 | 60 | 65 | 70 | 75 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 99.77 | 98.87 | 98.81 | 99.35 | 99.38 | 99.60 | 99.50 |
| with the lead | 99.83 | 99.27 | 99.51 | 99.68 | 99.66 | 99.76 | 99.80 |

The seconds in which the killed node restarted on those same cores still missed, at 97.2%. With a pause of 8 s in place of the kill, a later commit passed every window.
One run of five regions at 0.1 waited 1,297 CPU-seconds for its hypervisor, and missed 238 windows of 488. In its one calm minute, from just after the pause, each 5 s but the power loss's own was 99.6 to 99.9% on time. **No whole peak has yet passed with this.**

## One write to a client for each beat

A host wrote to each client three times a beat: the copies' reads at once, their updates when [a neighbour](neighbour-memory.md) held them, and the rest with the commit, 3 ms later.
On the long beat, `HeldAnswers` now keeps them all until the commit is confirmed, or 6 ms after the beat. The neighbour is sent only what the commit has not stored by then.

Side by side, with the mix at 12,000 calls a second, the host loops went from 0.573 cores to 0.535, and from 1,870 wake-ups a second to 1,571. As many calls were on time. An answer from a copy takes about 4 ms longer.

## What it costs

An answer from a copy used to leave at once. On a dozing host it waits for up to a beat and then for the commit, as all other answers do. A call between regions may wait so at both ends.
In the median 5 s of those runs, 99.8% of calls were on time without dozing, and 99.3 and 99.6% with it. The worst 5 s had 99.5%, against 89.8 and 98.7%.
The machine's load rose meanwhile, so **this needs runs on quiet cores, and with five regions.** The simulator's loops never doze.
