# The path of a call on its host's loop

## The problem

Host loops took about half of a node's CPU. The aim was to halve what a call costs there. **That was missed.** This page has what
each step gave, and why the rest is hard.

## The measure

One region of three nodes with one loop each, on four shared virtual cores of an AMD EPYC, with its data in memory and the workload's
delay added to each sync. *Singles* is `peak.toml` with only its players and matches, an eighth of its actors and no fault. *Mix* has
all its ops. Two builds ran at the same time, and each thread's CPU time and wake-ups were read from `/proc` over 20 s. The machine's
speed drifted by a fifth, so only the two halves of a pair can be compared.

## Where the time goes

| share of the host loops, % | singles, 15,000 calls/s (40 µs a call) | `players.toml`, 100,000 (8 µs) |
| --- | --- | --- |
| the workload's own busy work | 20 | 0 |
| the kernel: sleeping, sending, receiving | 19 | 15 |
| from the dispatcher to the staged write | 24 | 41 |
| the gates, answers, and going back to rest | 7 | 12 |
| sealing and confirming commits, and marks | 10 | 16 |

**On this machine a sleep empties the caches.** A C program chased pointers through 128 KB at 16 ns a step. After each sleep of 4 ms it
took 170 ns a step, and 280 if every step was on a page of its own. So a turn pays for every line of code and data that it touches, and
the same path takes 12 µs in turns of a few calls and 4 in turns of sixty. A thread that wakes only to look costs 30 to 50 µs. Filling
fresh memory costs 29 ns a kilobyte, so the 4 to 10 KB that a call allocates are not the problem, as we had guessed they were.

## What each change gave

| change | load | before | after |
| --- | --- | --- | --- |
| The watchdog and the stall monitor share a thread, and an HTTP loop with no socket is seldom probed | singles, 7,500/s | 0.037 cores, 1,120 wake-ups/s | 0.014, about 310 |
| More is prefetched, and a resting actor is overwritten while its bytes are in the cache | singles, 7,500/s | host loops 0.373 cores | 0.364 |
| | singles, 11,000/s | 0.539 | 0.529 |
| | `players.toml`, 60,000/s | 0.558 | 0.508 |
| A task's updates are released without a read (two runs in turn) | mix, 12,000/s | reading threads 0.016 cores, 142 wake-ups/s | 0.010, 35; the loops' gain is within the noise |

[Dozing](dozing.md) has a page of its own. Four objects that a plain call never used are now made only when needed. That was not measured alone.

- **The watchdog** looks every 10 ms, and every 5 once it has seen a run. A longer tick would save little more, and
  [a run that fills the heap](heap.md) would be seen too late.
- **A resting actor's entry** may now be ahead of the store, but only while the actor has an activation, which hides the entry. That
  rests only once all is confirmed, and a lost shard drops both.
- **A task's updates** have their outcomes kept until the task releases them. Each release read the outcome back from the store, through
  the store's loop and a reading thread. A shard now remembers its last four small ones.

## A second pass

With one region of the whole mix, a host loop took 47 µs a call. The workload's busy work was 13% of it, the kernel 21%, and the rest flat.
We then counted a host's turns by their cause, after [answers were held for the commit](dozing.md#one-write-to-a-client-for-each-beat):

| turn | clients' calls | sealing | the store's answer | marks and releases | tasks' calls | the neighbour | all else |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a second | 185 | 118 | 120 | 42 | 31 | 34 | about 25 |
| µs each | 425 | 180 | 148 | 74 | 177 | 44 | |

Three changes followed. They were measured only together, in turn, on five busy cores. The applying threads, whose work had not changed, serve as the yardstick.

- **The turn after a doze may run 0.6 ms into the beat,** so the commit mostly leaves in that turn.
- **A loop reads and writes through one buffer** (`SpareBuffer`). Netty's pool had been 1.5% of the profile.
- **A plain call touches fewer objects of its shard.** A shard's first two activations need no hash table (`ActivationTable`), and a known region needs no look at `UnknownRegions`.
  Those had been 6 and 2% in `players.toml`. The prefetch has shorter passes, and includes the open batch.

| | host loops, cores | wake-ups a second | applying, cores |
| --- | --- | --- | --- |
| mix, 12,000/s: before, twice | 0.498; 0.516 | 1,420; 1,479 | 0.062; 0.067 |
| after | 0.522 | 1,279 | 0.071 |
| `players.toml`, 100,000/s: before | 0.679 | 1,327 | 0.144 |
| after | 0.620 | 1,120 | 0.141 |

Against the yardstick that is about 7% in both, but in the mix it is no more than the machine drifts. Two clusters side by side on five cores left the long beat, and showed no gain from the first two changes.

**What is left is mostly the price of a cold beat,** about 0.6 ms for each host by estimate, whatever it carries. Only fewer beats or fewer hosts would remove it.
Serving a light region from two hosts of three might save a tenth. We did not build it: packing makes a third of the actors cold, and a failure then takes half of them to an heir with no compiled code.

## Not done

- **One reading of the clock for a turn.** A call makes about ten, at 27 ns each: up to 6% of a loop in `players.toml`, and about 1% in the peak.
  Leases, retention and the bounds on slow calls all use them, and a stale reading after a pause would be wrong for each.
- **A second path for reads that makes no activation.** By the profile it could save under a tenth of a loop in `players.toml`, and
  less in the peak. Every rule about handovers, holds and watches would then be written twice.
- **Fewer objects for a shard.** A call or a commit touches over twenty, each a miss. Prefetching overlaps some. Putting their few hot
  fields in one object is the next step, and spans the commit path and the witnesses.
