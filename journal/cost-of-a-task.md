# What a task, a move and a waiting actor cost

**The aim** was to halve the CPU of a `match_end` with its ten payouts, of a move, and of a call abroad. None was halved. A `match_end` takes 18% less with one replica,
and the visits to waiting actors, a fifth of a host's loop [at full size](where-time-goes.md), take 71% less.

All times are from async-profiler and threads' CPU clocks, on a machine with two to four times as much work as cores. A figure is one run. Only *pairs*, side by side on the same cores, compare.

## A match's end

**The floor** is eleven plain updates. In one region of three nodes, 1,000 ends a second took 1,590 µs each, and 11,000 plain updates 940 for each eleven. These two were no pair. Of both, 140 µs is the workload's own code.

| for each end | eleven updates | before | now |
| --- | --- | --- | --- |
| bytes committed | 4,100 | 10,000 | 8,600 |
| rows put or deleted, without marks, by reading | 11 | about 43 | about 21 |
| shards' batches, by reading | 11 | 23 | 12 |
| commits that the caller waits for | 1 | 3 | 3 |
| replays | | none | none |

The task's arguments (2,700 bytes) and its outcome (800) must be stored, so the floor of bytes is 7,600. The profile was flat, and most of what lay above the floor was rows: each payout wrote its outcome under a new key, and wrote it again when it was released.

| change | what it gained, in µs of 1,870, by its frames in one pair |
| --- | --- |
| The outcome lies in its receiver's header (`TaskOutcomes`), and a release only takes it off a list in memory (`AwaitedUpdates`). | Releases 74 to 13, keeping outcomes 64 to 12, sealing 65 to 48. It costs 20. |
| The store counts a large family of keys seldom. A task deletes three rows of one, and each 16 deletes had it counted again. | 54 to 4 on each replica |
| With few outcomes left, that family is often small enough to be indexed, so a delete asks no filter. This will not last once a shard holds many tasks' outcomes. | 66 to 12 on each replica |
| A digest stirs each element of an array once, where it mixed it twice with MurmurHash. | 48 to 15 |
| **All of them** | **1,870 to 1,529.** The host's loop 1,057 to 939, and applying, folding, merging and snapshots 447 to 216. |

That pair had one node, 500 ends a second and 225,000 players, for 85 s. It leaves out the sweep that deleted each outcome's row 20 minutes later, which is now spared too.

**What it costs.** With 20,000 players each is paid every few seconds, and soon has eight outcomes in its header and the rest in rows. That pair gained only 4%, and committed 6% more bytes. At the peak a player is paid every ten minutes.
A release counts once its actor is next saved. If the shard changes hosts first, that outcome stays for a week, in about 80 bytes.

| other way | why not |
| --- | --- |
| Let a release's write wait for its shard's next batch | It spares the batches, and none of the rows. |
| Delete the row at its release | A late attempt would be applied again. |
| One row that lists many releases | A handover would have to search those lists, or take every outcome along for a week. |
| Keep a released outcome's result in the header | Every snapshot of a player would carry it, which is more bytes than the rows were. |
| A list of the released, and not of the awaited | It must be kept until each actor's next save, which has no bound. |

None of these was built. **Left:** a task's arguments, steps, mark and outcome are five rows and four deletes. Steps of one batch could share a row with the arguments.

**Found on the way.** Nothing counted a run's memory, which is about 25 kB for this task, and only marks of 650 bytes bounded the runs. Overloaded hosts with heaps of 444 MiB spent their time in the collector, and served nothing.
Runs now have a budget (`TaskRunCharge`). That is tested in the simulator, and was not tried again on real nodes.

## Actors that only wait

A copy or sequencer with anything unacknowledged was visited every 25 ms once 300 to 600 ms had passed, and each visit missed the cache a dozen times. With standbys and far links many updates wait that long.
One whose wait is an everyday one now sits out 250 ms on a timing wheel, or until news that it holds is due. A turn that gives it something to hurry for ends the pause, and so does any change of the cluster.

In a pair, on three regions 160 to 250 ms apart with 600 updates of guilds a second, `PendingWork.round` went from 23.9 to 6.9 µs a call, and the hosts' loops from 408 to 384. All CPU stayed at 900 µs, since at so small a load it is the price of rounds.
A repeat may come 225 ms later than before. The first version also paused while memory was short, and a bulk import then evicted more idle actors.

**A wrong guess.** The 6% of a full-size host that reads the clock is most likely the workload, which spins on it. Here those samples and the spin's own added up to its `cpu_us`.

## Moves and calls abroad

`ownership.toml` was profiled at scale 0.08, on three regions and without its faults. Of 219 µs a call, handovers and the search for actors took 2.0, calls abroad with their runs 2.9, and the directory 2.9. So to halve them all would gain under 2%.

With nothing but moves, 900 a second, no part stood out. A move is three commits, a read that misses, a look-up in the directory, and a write there that each of its replicas reads first, at 32 µs.
A region's first call of a foreign name is such a miss and such a look-up. With nothing but calls abroad one in eight was a first, and their reads took a ninth of all CPU.

One thing changed. An actor that a task had ever updated had its rows scanned at every move, and took its recent outcomes along as rows. Now it has none. That was not measured.
To spare the directory's read would take a blind write that keeps the higher generation, and is the next thing to try.
