# Moving shards without making calls late

## The problem

After a node dies, returns or restarts, its actors are cold, and the [peak](peak.md) missed its worst windows 13 to 30 s after a return.
We cut one region out of `peak.toml`, with the 2.2 million actors and 33,000 calls a second that frankfurt has at scale 0.2, and ran its three
nodes and the generator on virtual machines of 8 cores. On `59c08414` the five seconds after a killed node's return were 90% on time on one machine, and a
rolling restart left only 49 to 70% on time in its worst five seconds on another.

A player of that workload calls once in 35 s, so nearly every call to a moved shard is cold for a minute. A cold call must therefore be on time by itself.

## What changed

The causes were found by reading the code, and the changes were measured in two groups, not one by one.

**The first group.**

- **A cold read waits 1 ms at most.** It used to leave with the host's next commit, and its call then waited for the commit after that.
- **A lost shard's memory is freed in slices**, 256 actors each millisecond. Removing an actor from the `IdleActorArena` copies a cell, and the giver used
  to remove all the actors of 29 shards in one turn, twice a second.
- **A host says how much more it can take.** Its heartbeat carries a `Headroom`. There is none until the node's replicas have caught up, or a minute has
  passed. Then each round of half a second adds 50 calls a second or an eighth of what the host has, whichever is more. While over 2% of its calls wait for the loop, or
  over 10 ms for a read, a round adds 25 or a thirty-second. The pace counts work and not shards, so an idle region levels as quickly as before. A shard with no
  owner is never held back. The price is that a node which is added to a busy region takes 20 s or more to carry its share, where it took 7.

**The second group.**

- **A busy host that stops gives up its shards over 1.5 s** (`DrainPacer`). The heirs are chosen once, so each still gets one run of shards.
- **A shard with 5,000 calls a second does not go home**, even if it is not hot enough for a loop of its own. Quiet shards move in its place.
- **For 3 s after taking a shard, a host queues 750 ms of cold calls** and not 300 before it refuses any. No call failed for waking too many actors
  in these runs, before or after, so they do not show that this helps.

## The runs

Each figure is one run's seconds of traffic that were not on time. The machines are A, B and C. "Both groups" also has the separate gate for reads and the
earlier dropping of a silent host, so not all of its gain belongs here. No run had a violation of safety.

| | `59c08414` | first group | with preloading | both groups | with preloading |
| --- | --- | --- | --- | --- | --- |
| kill and return, A | 1.10 | 1.07 | 0.99 | 0.67 | |
| the same, B | 0.86 | 0.41 | 0.33 | | |
| the same, B, at 59,000 calls a second | 2.73 | | | 1.65, and 13.79* | 1.85* |
| pause and return, A | 0.67 | 0.66 | 1.20 | 0.56 | |
| the same, B | 0.51 | 0.42 | 0.48 | | |
| the same, B, at 59,000 calls a second | 1.44 | | | 0.98, and 8.78* | 14.78* |
| rolling restart 25 s apart, A | 4.96 | | | 3.66 | 3.02 |
| the same, C | 17.64 (void), 8.04 | 3.92 | 4.10 | 1.89, and 38.81* (void) | 1.67 |
| its longest wait in seconds, A | 1.34 | | | 1.81 | 0.36 |
| the same, C | 2.74, 1.61 | 0.55 | 1.84 | 0.25, and 1.49* | 0.30 |
| server cores over the kill and pause, A and B | 2.76, 2.30 | 2.98, 2.36 | 3.15, 2.70 | 3.08 on A | |
| server cores over the restart, A and C | 3.41, 3.52 | 3.68 on C | 3.82 on C | 3.74, 3.79 | 4.27, 4.11 |
| runs that passed | 1 of 6 | 0 of 3 | 3 of 3 | 2 of 6 | 1 of 3 |

\* The hypervisor took much of the machine's time during these runs: 37% when we looked during the worst.

No rolling restart failed a call, on any build. The calls that failed in kills and pauses were tentative updates that their host had not journaled, 71 in a run at most.

## Preloading was built, and not kept

We did not save a list of recently used actors. Its point reads would cost what the cold calls cost, and with so slow a player it would have to cover minutes.
Instead each cold call earned its shard one page of 64 KiB of a scan, with one page in flight for each host and a pause of twice the time that it took. A page was
dropped if any actor of the shard had been evicted while it was on its way, and it never replaced an actor in memory. It passed 1,600 seeds.

It took 4 to 14% more CPU over a run, probably because a scan also loads the actors that nobody calls. It lost a little less in four pairs of runs and
more in three, mostly by less than like runs differ. Its first three runs passed where those without it did not, but in the restarts of the second round the runs without it passed twice and those with it once.
That is too little for a second way in which state enters memory. It deserves another trial on separate machines, where a read of the store costs a call more.

A standby that follows the log was built later, and [compared with preloading](warm-takeover.md). Neither was kept.

## Still missed

This is how it stood then. [A later page](returning-nodes.md) has what has changed since.

The region is 99% on time again within 5 s of a kill. It is **not** 99% on time throughout a return or a rolling restart.

- About 8 s after a killed node is started, one or two seconds have 20 to 30% of their calls late. That is 2 to 3 s after its replica opens and before it has any shard to speak of.
  The leader sends the backlog as fast as it can, and here all nodes share the disk and the cores. We did not separate those, and the catch-up is not paced.
- A replica counts as caught up once it has applied what its group held when it returned. It may still be applying what came since, and folding and compacting, when its node's first shards arrive.
- The third stop of a rolling restart is often the worst, with up to half of a second's calls late. Both nodes that remain are then under a minute old.
- Nothing here was run at full size, or with a whole zone stopping at once.
