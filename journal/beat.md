# Reads that wait for no sync, and a beat that follows the load

Reads have since come to ride on commits that are prompt, and a beat of 6 ms was tried again and dropped: see [wake-ups.md](wake-ups.md).

## The problem

Every call waited for its loop's next commit, and a loop that had committed in the last 12 ms committed only on a beat of 6 ms.
So one caller who made calls in turn waited 6.0 ms for each, a read too. And a read waited for the syncs of all the actors
that shared its loop, so reads and updates were late together.

## What was built

**A gate for reads** (`core.shard.ReadGate`). A query of an actor with nothing unconfirmed waits for a fence check that
begins after it ran. One such check is in flight for each loop and store group. If it fails, or finds any epoch stale, its
answers move to the gate of the open commit, which already knows how to retry and to end an epoch. No clock is trusted.
A query of an actor with unconfirmed writes waits for a commit, as before.

The leader used to let a check ride on an append, which a follower answers only after its sync. It now always asks a
question of its own as well (`ReadIndex`). A check still waits until the leader has applied what it has announced as committed.

Under load the checks keep the same beat as the commits, so they leave with them and share the leader's round.
A faster beat for reads would cost messages and would not help rule 7, which judges updates by themselves.

**A beat that follows the load** (`core.shard.Cadence`).

- While calls come one at a time, a commit or check leaves at once, and the leader skips its gap. A rate cannot tell one fast caller from many
  slow ones, but overlap can: a request counts as lone if it carried about one call, and nothing else had arrived by its answer.
- Otherwise the beat is 4 ms.
- While commits take over 6 ms on average, it is 6 ms, until they take under 5.

## Measurements

All are from virtual machines of 8 cores, with three nodes and the callers on one machine. "Old" is `59c08414`.
"First" had a beat that doubled as commits slowed, and "final" has the beat above. Both also hold other changes of the same day.

### One caller

`CallsInTurnBenchmark`, with the first form, whose lone calls take the same path as the final one's. Medians are in ms, from each run's last round.

```sh
./tern up --dir /tmp/one --regions 1 --nodes 3
java -cp "$(cat "$(ls -t .tern/builds/*/classpath | head -1)")" \
  tools/cli/src/test/java/dev/tern/cli/CallsInTurnBenchmark.java /tmp/one virginia
```

| | update, one actor | update, 100 actors | read, one actor | read, 100 actors |
| --- | --- | --- | --- | --- |
| old, machines A and B | 6.00, 6.00 | 5.40, 5.71 | 5.99, 6.00 | 3.90, 4.02 |
| new, second round, machine A | 1.13 | 1.62 | 0.36 | 0.46 |
| new, second round, machine B, twice | 2.92, 2.31 | 3.33, 3.17 | 0.52, 0.45 | 0.74, 0.71 |
| new, fourth round, machines A and B | 0.82, 1.00 | 0.85, 1.23 | 0.31, 0.42 | 0.32, 0.45 |

The target is 2 ms and 1 ms. Updates on machine B missed it in the two short runs, 12 to 21 s after a fresh start. Code that was not yet
compiled is the likely cause, since the rounds get faster one by one, but no profile was taken.

### Under load, with slow syncs

`players.toml` at 0.25 with added sync latency, two loops a node, 20 steady seconds, one run each.

| syncs, p50 / p99 ms | form | reads on time | updates on time | p50 / p99 ms | calls a CPU-second |
| --- | --- | --- | --- | --- | --- |
| 1 / 5 | old | 99.942% | 99.950% | 8.0 / 13.5 | 21,057 |
| | first | 100.000% | 100.000% | 4.1 / 8.8 | 23,963 |
| | first, with the leader's gap at 1 ms | 100.000% | 100.000% | 4.7 / 8.8 | 21,858 |
| | first, with a leader that expects the last round's stragglers too | 100.000% | 99.993% | 4.9 / 8.8 | 24,078 |
| | **final** | 100.000% | 100.000% | 4.7 / 8.6 | 22,021 |
| 2 / 15 | old | 99.394% | 99.372% | 9.5 / 18.8 | 22,316 |
| | first | 99.931% | 99.557% | 4.9 / 15.2 | 20,640 |
| | first, doubling until twice a commit's time | 98.820% | 92.200% | 6.3 / 22.9 | 22,002 |
| | **final** | 99.991% | 99.904% | 4.6 / 13.4 | 24,993 |
| 5 / 15 | old | 98.537% | 98.487% | 12.1 / 20.7 | 33,120 |
| | first | 98.138% | 89.328% | 6.8 / 23.7 | 18,745 |
| | first, doubling until a commit's time | 96.094% | 78.072% | 6.2 / 28.3 | 20,321 |
| | **final** | 99.742% | 98.425% | 6.4 / 19.3 | 29,178 |

With one loop a node and syncs of 1 / 5, the p99 was 14.9 ms for the old, and 10.8 for the first form with a beat of either 4 or 6 ms.
They made 23,590, 21,102 and 24,758 calls a CPU-second. All forms miss rule 7 with syncs of 5 ms.

### What it costs

`players.toml` at 2, with two loops a node. The generator lagged in these runs, and some runs of each form had a stall of 100 ms or more.

| form | calls a CPU-second | p99 ms | passed |
| --- | --- | --- | --- |
| old | 58,946; 60,553; 60,462; 63,749; 69,128 | 18.3; 17.3; 19.6; 47.4; 13.2 | 3 of 5 |
| first | 56,578; 53,640; 57,671; 55,417 | 39.7; 28.3; 13.2; 21.5 | 1 of 4 |
| first, with a beat of 6 ms | 64,251 | 16.0 | 1 of 1 |
| **final** | 68,759; 63,780 | 13.8; 11.6 | 1 of 2 |

The machine grew faster as time went on. The last old run is the one that followed the final form's two, so the fair comparison is 0 to 8% more CPU a call.

Scale 4 is too much for such a machine. The old made 87,680 calls a CPU-second there and the first form 85,570, both with most calls late.

## Wrong guesses

- We doubled the beat, so that hosts with different beats would still meet. With a deadline of 20 ms there is no room for that, and each variant that
  doubled sooner was worse. The first form went by the time of recent fast commits, so its beat probably also flapped.
- We suspected that the leader's gap splits one beat's requests into two rounds. Neither remedy for that moved the p99, and neither was kept.

## Not done

A query of an actor whose last write is already in flight waits for the next commit, though that write and a check would do.
