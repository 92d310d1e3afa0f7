# The hot lobby, the hot player, and the size of an idle actor

## The lobby: where it stands

This page ends at `6b8e6c5`. [A later one](staged-saves.md) shows why the home region's players were late, and what was done. [The latest run at scale 1](full-size.md#the-lobbys-backlog-never-drained) was worse than those here, and violated rule 4.

**`lobby.toml` passes at scale 0.05 on 16 cores. It misses rule 7 at 0.5, and rules 7 and 8 at scale 1.** At scale 1, 750,000
updates a second are now ordered through every fault and every receipt is resolved, but too many calls are late.
Each row is one run. Some ran from a working tree a few commits away from the one named.

### On one machine

| scale, cores | commit | verdict | confirmed p99, ms | calls a server CPU-second |
| --- | --- | --- | --- | --- |
| 0.05, 16 | `740e21a` | passed | 473 | 13,791 |
| 0.05, 16 | `6b8e6c5` | passed | 469 | 12,663 |
| 0.5, 32 | `ba1e1f1` | void; rules 7 and 8 missed | | 36,380 |
| 0.5, 32 | `72f0748` | rule 7 missed 25 windows of 690, the worst at 98.36% | 746 | 48,460 |

The 16 cores were reserved on a shared machine. On machines of 8 cores, every run at 0.05 missed rule 7: the last by 4
windows of 358, the worst at 97.9%, just after the warm-up. No run had a violation, and no node exited.

At 0.5, nearly all that was late was single-instance calls, in every region at once, at 280 to 290 s. That is some 20 s after
the backlog's journals were deleted, and tentative answers were on time, so we suspect the one disk. It takes 250 MB/s, down from
400 to 550. **Scale 0.5 has not been run since ordering moved beside the loop** (`740e21a`).

### At scale 1, in five sites

Each region had three servers, of 8 cores in virginia and 6 elsewhere, and a generator of 8. The final power cut was only
a kill, and bandwidth was not capped; see [the machines](scale.md#the-machines). A first run was spoiled by generators that started late.

| run | rules broken | ordered a second, catching up | confirmed p50 / p99, ms | `score` on time | `player_update` on time |
| --- | --- | --- | --- | --- | --- |
| before `740e21a` | **4** (2.9 million open), 7, 9 | 0.75 to 1.2 million | 614 / 44,565 | 98.2% | 80.1% |
| `740e21a` | 7 (367 windows of 766), 8 (98.1%) | 2.0 million | 426 / 3,883 | 96.1% | 69.1% |
| `6b8e6c5` | 7 (422 windows), 8 (95.4%) | up to 2.3 million | 422 / 807 | 91.3% | 70.0% |

The last run made 802,334 calls a second on 13.2 cores of server CPU. The partition left 36.7 million updates waiting, which
were drained 40 s after it healed. The checker verified 250 million views whole and 11 million in part; 92,864 were too old.
Across generators, it verified the order of writes for 9.9% of actors and their number for the rest.

**Calls on time got worse as confirmations got better, and we did not show why.** The hot loop was only about half busy. Its
node moves over 200 MB/s through a tunnel that runs on its own cores, and in the last run the hypervisor took up to 2.6 cores from
servers and 3.7 from generators. The worst windows are virginia's single-instance calls, at 25% on time, which shared their region's one store group with the lobby.
The next thing to try is a node and a group that hold nothing but the hot actor.

### Memory while cut off

Live heap in MiB, after a full collection, at scale 0.12 with heaps of 900 MiB on `6b8e6c5`. Virginia was cut off from 180 to 240 s, and the
node with singapore's copy was killed at 200 s. At most 4.3 million updates waited. Only rule 7 was missed.

| node that holds | 173 s | 188 | 205 | 220 | 234 | 250 | 264 | 294 | 325 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the sequencer | 295 | 297 | 298 | 298 | 298 | 314 | 300 | 304 | 310 |
| oregon's copy | 100 | 105 | 122 | 131 | 131 | 118 | 105 | 106 | 107 |
| frankfurt's | 61 | 66 | 83 | 92 | 91 | 79 | 64 | 65 | 67 |
| sydney's | 76 | 83 | 102 | 106 | 107 | 100 | 89 | 92 | 96 |
| singapore's, from 200 s | 56 | 61 | 82 | 103 | 103 | 101 | 93 | 93 | 95 |

A copy grows by about 30 MiB and then stops, while its backlog goes on growing in the store. The sequencer's node had 153 MiB at 67 s
and 277 during the slow storage, and did not give that back; we did not look at what holds it.

## Where the bytes went

We counted the log that one replica in the lobby's home region writes for an update of the workload, which carries 35
random bytes and returns 31. The packed sizes of verdicts and journal entries were measured; the rest is calculated from
the formats and the rates of saving.

| what | before | after | by |
| --- | --- | --- | --- |
| its verdict, in the sequencer's outbox | about 66 | 39 | runs; each result packed by its likeness to the last (59 without) |
| its journal entry, for the fifth that are local | 12 | 12 | |
| the sequencer's state of 1 MiB | about 19 | 6 | a save may hold 4 MiB of a region's verdicts, not 768 KiB |
| the home copy's state | about 19 | 3 | a heavy push is saved within 0.6 s, not at once |
| the home copy's outcomes, rewritten with each save | 20 or more, unbounded | near 0 | clients get verdicts before the save, and their floors pass them |

At 750,000 updates a second, a follower there took 100 to 140 MB/s before and 50 after, other actors included.

**Not built: keeping results out of the sequencer's log.** They are two thirds of what is left. Dropping them at a crash
would weaken a promise. Running the updates again needs every region's journal and the old code. Writing them ahead in
the region that they are for adds a round trip to each confirmation, and on one disk saves nothing.

## A copy's verdicts

A copy kept each unacknowledged verdict as objects in its header, and wrote them all with every save. A client that died
with five million open would have wedged the shard. We think, but did not show, that this is why a node exited at scale 0.5.

| option | why not, or why |
| --- | --- |
| A key for each, as named outcomes have | 150,000 keys a second |
| Ranges without results | A client that was away for a moment would lose its results |
| Pages by order of arrival | The header needs an index of them, which grows again |
| **Pages by client and number, appended to** | Found with no index, written once, and read only for a retry, a receipt or a client that was away |

A receipt used to be judged by its age, which fell short after a long partition. Marks of when each range was decided do not
mend that, because a lost update is decided an hour before its queued neighbour. So a rejection is now kept for a term
from when the client's floor passes it, and an account knows from which number it has seen everything.

A handover still carries its verdicts in one message, but waits until they fit. Sending them in pages would have put
entries in the outbox of an actor that is not there yet, and an actor that comes back to its sender shares their keys.

## Ordering

| step | ns an update, one thread of a busy Xeon |
| --- | --- |
| at first | 500 to 650 |
| the redo log refers to batches and keeps a checksum of results; the bench's actor makes short replies afresh | 250 to 270 |
| with results packed by likeness, which was 13% of the profile | 360 to 460, with the machine busier |

About half of the first gain is the bench's and not Tern's: its actor cut each reply from a 4 MiB pool, and missed the cache.

On separate machines that was not enough. The sequencer shares a loop with its region's copy, and in a catch-up the loop
was full: 51% ordering, 29% calls, 5% rebasing. It ordered 0.75 to 1.2 million a second, and 2.9 million updates were
still open after the drain. Putting the two in different shards would have touched routing, leaving and every message.
Instead the loop lends the running state to another thread for about 8 ms at a time. Then 2.0 million a second were
ordered, with the loop 60% busy and the other thread 86%. The actor's own method is 53% of that thread's time, nearly all
in the loop that overwrites its body.

## Keeping out of the way

- Pushes and deliveries leave a little at a time, and a client takes a flood of verdicts in turns with its calls.
- A backlog drains six times as fast as it grew, at most. On 8 cores at scale 0.05, the generator was at worst 128 to 844 ms
  late in six runs without that, four of them void, and 65 and 83 ms late in two with it.
- A large state is saved less often even when little of it changed, since every save encodes and decodes all of it.

## What was the bench's fault

- **The checker walked a gap of 16,000 empty pages for every view** for 80 s after a failover: 73% of its thread. That is
  the likely reason why generators stalled on separate machines, which they have not done since.
- **The generator's heap grew during the run.** At scale 0.5 that made every call of five seconds late, and the run void. Its
  heap is now touched first, and an open call is one object instead of five. With that and the paced backlog, its greatest
  lag fell from 1,180 ms to 39.
- **G1 gave back the heap that a node had claimed**, down to 388 MiB of 2,100, and claimed it again inside pauses.

## Earlier, and wrong guesses

- The first large runs carried 375,000 updates a second with 69 to 89% of single-instance calls on time. Fewer saves,
  verdicts written ahead in pages, short turns and more credit date from then. ZGC cut the home region's p99 from 22 ms to 14.
- A copy with no pause of its own saved back to back in a catch-up, and the disk took up to 990 MB/s.
- Reusing every old log segment changed nothing, and was dropped.
- We blamed the disk whenever all five regions were late in the same second. But tentative answers were late too, and they
  wait for no disk. Most of those seconds were the generator's.
- Results were at first shed before they could be archived, so a catch-up of over 8 MiB dropped some. A test's count of
  bytes showed it, once packing had changed the sizes.
- Attaching a profiler to a running node set off so much compiling that the run was spoiled. Start it with the node.

## One single-instance actor

`workloads/hot-player.toml` passed untuned: 99,978 confirmed updates a second on 1.19 server cores, p50 5.0 ms, p99 15.7 ms,
99.59% on time. One run, on twelve busy cores. All the updates of one commit share one encoding and one write.

## An idle actor

`--measure-heap` divides all growth of the heaps by the actors, fixed buffers too, so we took the slope between 200,000
and 1,000,000 players. Each has a body of 200 bytes and encodes to about 218. The slope still includes whatever more of the
log the three replicas hold in memory.

| idle actors are kept in | bytes each at 200,000 | at 1,000,000 | slope | beyond the state |
| --- | --- | --- | --- | --- |
| one array each | 822 | 524 | 450 | 232 |
| blocks of 128 bytes | 1,066 | 585 | 465 | 247 |
| blocks of 64 bytes (dropped) | 1,093 | 580 | 452 | 234 |

By that measure the target of 200 is missed. One node's heap grew some 45 MB more than each of the others', probably the
store leader's buffers. On the other two, byte and integer arrays grew by 413 bytes for each of a third of the actors, or
195 beyond the state: three blocks and the table. The blocks also hold the key and the last update's outcome.
