# Checking every answer at two million calls a second

## The problem

The bench must decide five safety rules for hundreds of millions of calls while they are being made, on a
machine that it shares with fifteen servers. One actor takes 750,000 updates a second, and a partition
leaves tens of millions of them tentative, so a view can have a suffix of that length.

## Options

| option | why not, or why |
| --- | --- |
| Record the history and search for a linearization | Not tried. Such searches manage thousands of operations on one object, and the record alone would be gigabytes. |
| A cryptographic chain, replayed by the checker | Not tried. Each rebase of a copy would mean replaying its whole suffix, and a gap says nothing about what is in it. |
| A polynomial chain that can be undone | Chosen. All that follows comes from its algebra. It resists accidents, not adversaries, which is all that is needed. |

With `chain = chain * B + scramble(id)` modulo 2^64:

- A confirmed write pins the chain at its own version and at the one before. Answers can then be taken in any
  order, and a fork is two pins that disagree. Real-time order needs no clock: each call notes the highest version
  that anyone has been told of, and must not answer below it.
- A version that no confirmed write claims gives away the id that made it. That id must be of a write that ended in
  doubt, once. Longer gaps are searched if that takes at most 200,000 tries.
- A region's tentative updates are hashed into a chain of their own, so any suffix is cut off a view with one power of
  `B`. What is left pins the confirmed chain at the view's prefix. Checking a view never waits for a verdict.
- Across generators, each write adds a hash of where it ends less a hash of where it starts. The sum telescopes to what
  is read back only if all writes form one order. [Three tables of such sums](#writes-in-doubt-across-generators) make the result.

## Measured

On 32 cores with a load average of 50 to 80, so as CPU time and not as rates.

| what | cost |
| --- | --- |
| One hot actor, 60 million updates, 7.5 million of them tentative at a time; three observations an update | 320 and 470 ns an update on one thread, in two runs. 585 MiB live at the end, with a 20 s horizon at 750,000 a second. |
| 30 million calls, half of them writes, evenly over 2 million actors | 1,140 ns a call, so 2.3 of the checker's four threads at 2 million a second. 758 MiB live. |
| The whole generator, clients and checker included, at 400,000 calls a second | 2.2 to 2.9 cores |

Memory is 16 bytes a version, and as much again for a tentative position. Pages of 64 are dropped once the actor has been
past them for the longest fault plus the longest call plus 20 s. A written actor keeps its last page.

Its tests feed it each kind of violation. To try the whole path as well, two bugs were planted in the actors for one run
of the small test workload: a claim that wins a tie, and a wrong chain in about one read in a hundred. It reported 102 violations.

## Two faults that it never met

Two planted bugs passed. An update that is answered before its commit passed `players.toml`, because the power was cut only after the last call had ended.
Reads that skip the fence check passed every workload tried, because a region's clients all follow a new owner at once. The checker was not blind: no run made the wrong answer happen.

So two faults now follow every workload, and every scenario of the audit, with calls of their own. They come after the timed part, where they cannot change a score.
That also suits the stale read. A host that has updates to commit refuses all calls once the store has been silent for 2.5 s, whatever its fence check does,
so the reads go to an idle host, and the writes wait for the failover.

| build | run | result |
| --- | --- | --- |
| `update-answered-before-commit.diff` | `players.toml` at 0.02 | `UNSAFE`: all 96 single-instance actors that were being written had lost confirmed writes |
| the same | `audit --quick` | failed: 70 `never-lost` and 70 `linearizable` |
| `read-skips-fence-check.diff` | `failover.toml` at 0.005 | `UNSAFE`: 194 violations of rule 1, the first a stale read at a deposed host |
| the same | `audit --quick` | failed: 18 `linearizable` |
| no bug | `players.toml` at 0.02 | `PASSED`, with 2,627 writes before the cut and 216 reads at a deposed host |
| no bug | `audit --quick` | passed, with 12,537 writes after the load and 96 reads through a deposed node |

Each was run once. The patches are in [`tests/mutation/planted`](../tests/mutation/planted).

## Writes in doubt, across generators

A write in doubt that was applied is a step which no generator can add, so it leaves a remainder. There were 16,384 sums at first, each shared by
2,800 actors at the peak's full size. [One run](scale.md#peak) had 328,146 writes in doubt, which reached every sum, and so no order was verified.

| option | why not, or why |
| --- | --- |
| More sums | By calculation, 99% would need 33 million of them for that many applied writes. |
| Tell every generator which actors are in doubt, and have it leave those out | Not built. Each would keep a sum for every actor on its disk, and a run would need one more exchange between machines. |
| Each actor in three sums, and a list of the actors in doubt | Chosen. It is decoded as an invertible Bloom lookup table is. |

Only the listed actors may leave anything. So a sum that holds just one of them gives that actor's remainder, which is then taken from its other two sums,
and this frees further actors in turn. What is left at the end must be zero everywhere. It works while there are 1.23 sums for each listed actor, and there is
one sum for every 61 actors. Past that, the sums that cannot be solved bound the number of writes as they did before, and the reported share falls.

In `DigestTest`, 46 million actors, of which 330,000 each had a write in doubt applied, have the order verified for 99.28%, which is all the others.
The test also plants reorders in digests that can and cannot be solved, and compares the share that is caught with the share that is claimed.
The count is stricter too: a write in doubt now explains a surplus version only of its own actor.

## What escapes

The report counts the first three.

- A view that holds an update whose tentative answer nobody got, or that began in an earlier epoch, is verified only from
  that update on. In lobby.toml at scale 0.02 that was 4,355 of 5.2 million views.
- Gaps too long to search are only counted against the writes in doubt: 886 versions in tour.toml, which takes a whole
  region down, and none in lobby.toml or peak.toml at that scale.
- An answer that rests on a version older than the horizon.
- Tentative answers to calls that an actor makes, whose region the generator does not know. Their verdicts are checked.
- A view with no tentative update in it cannot show that one has vanished, since a crash may lose one and say so later.
- Payloads of replies. Bodies are checked against a checksum, and only when they are read back.

## Wrong guesses

- *100,000 calls a second would be an easy share for one generator thread.* It takes over half a core, mostly in cache
  misses. On a busy machine the thread got less than that, fell 10 s behind and never recovered. A lane now takes
  60,000. That is not free: in single runs of players.toml at scale 4 the servers used 6.5 cores for seven lanes, and 4.7 for four
  lanes that were lagging. Compare versions at the same `--lanes`.
- *The lag was the collector's.* Generational Shenandoah on huge pages, and ZGC on pre-touched memory, lagged just as far.
  But left alone, ZGC did spread over 12 GB and cost each lane 450,000 page faults, so its soft limit now follows the
  live heap, and the same run stays at 3.5 GB.
- *A soft limit of twice the live heap keeps the generator in memory that it has touched.* `peak.toml` at 0.2 on one machine was late in every region at about
  197 to 213 s, run after run, and we suspected the reshuffle at 180 s. The collector's log and each thread's page faults, in one run with small states on a busy machine,
  showed another cause. A major collection ran from 193 to 198 s and left 3.4 GB, of which 2.1 were live and the rest was allocated meanwhile. The limit was doubled from that, the heap
  grew to 5.8 GB for the first time, and the lanes took 290,000 page faults from 204 to 209 s, with three times their usual time in the kernel. The calls are the same in every run, so that
  collection comes at about the same time. Only 1.5 GB had been claimed, since the estimate left out the actors. It now counts them, which makes 7 GB, and the limit follows the least of four readings.
