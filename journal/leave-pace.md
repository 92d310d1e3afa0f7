# The pace of a leave

The faster pace below is [kept as a diff](leave-pace.diff), and is not adopted. No run has yet shown that the other regions stay on time beside it.

## The problem

A region should leave at 20,000 actors a second. One loop handed over 240,000 in 42 s, whatever pace it was allowed, and was a fifth busy, at about 35 µs an actor.

## What was tried

`ownership.toml` at scale 0.03, cut down to three regions of one loop, with four fifths of the actors in the leaver, 1,600 calls a second and `leave_s = 5`. All ran on four cores of a busy machine, once each.

| change | link | seconds |
| --- | --- | --- |
| none: 24 shards at a time | 75 Mbit/s | 42 |
| as many shards as keep the pace, up to 16 MiB of actors | 75 Mbit/s | unfinished after 50, at 3,100 actors a second |
| that, and a rate that falls once handovers queue | 75 Mbit/s | 45 |
| the same | 2,500 Mbit/s | 19 |

We blamed the 24 shards, each of which mostly waits for round trips. That was at best half right: the bench scales its links too, and 75 Mbit/s carry only about 8,000 of these actors a second.
With more under way they queued for seconds, each was repeated 1.6 times, and calls failed behind them. So `HandoverRate` watches the quickest acknowledgement of each round, and backs off once that is 30 ms late. No call then failed.

## Through a crash and a cut

The adopted code was run once with three regions of three nodes, all on three cores with the generator: `ownership.toml` at scale 0.015, with four fifths of the actors in the leaver, 400 calls a second, wide links and `leave_s = 5`.
One of the leaver's nodes was killed, and the leaver was cut from its heir for 3 s.

About 138,000 actors, 9,000 of them shared, left in 34 s, or 4,000 a second. The five rules of safety held, and no shard lingered. But only 76% of the bystanders' calls were on time, mostly behind lagging loops.
So few cores cannot show the aim either way.

`HinderedLeaveTest` has the same faults in virtual time, and holds that a stalled leave names its heir.

## A leave that seemed to stand still

In one run a region with many shared actors left through a kill and a short cut. After 85 s it had handed over 0 of 1,024 shards, and under half of all regions' calls were on time.
We made such a run: `ownership.toml` at scale 0.01, in three regions of three nodes, without standbys. The leaver had 71,000 actors, 15,000 of them shared, behind links of 25 Mbit/s. All shared four cores of a busy machine, once each.

| | the first shards count after | the leave takes | sent between regions | the longest wait | calls on time meanwhile |
| --- | --- | --- | --- | --- | --- |
| before [S10003](bugs/S10003-kept-results-flood-a-thin-link.md)'s fix | 43 s | 65 s | 208 MiB | 3.1 s | 26 to 48% |
| after | 44 s | 58 s | 182 MiB | 2.0 s | 31 to 53% |

The later build has other changes of that day too. It failed two calls in the cut, and the earlier none.

- **The count of 0 is no standstill.** A shard counts once its copies are closed, and they stay open until its host has no actor left to move. So the count jumps by a host at a time, near the end. The runbook now says so.
- **The late calls waited for the shared cores.** The third region took no actors, and was nearly as late as the heir: 67% on time against 62%, over the 90 s allowed for the leave. The bench blames lagging loops, those of its store first.
  So this run cannot show whether a leave costs other regions their deadlines on machines of their own.
- **With many small actors for each shard, a thin link was flooded** with repeats. That is mended, and may have been what slowed the first run. Its link and its logs were not at hand.

## Not done

- The old code was not run on the wide link, so what the wider window gains by itself is not known.
- 12,600 a second from one loop is the most that was seen, and about 91% of calls were on time in its worst 15 s. Three loops should reach 27,000 at the default pace, but that needs more cores than these runs had.
- The run on the wide link was cut short by its time limit just after the leave, so it has no read-back and no verdict. The third run passed, with 99.24% of bystanders on time, against 99.80% in the first.
- The faster pace has had no run with a crash or a cut, and its diff no longer applies cleanly.
