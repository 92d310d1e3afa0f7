# Checking the directory after a cold start

`tern vouch`, of which this page tells, [has since been removed](remedies.md).

## The problem

An actor that exists never claims its name again. So a directory whose log has lost its end grants that name a second time, and both actors confirm
([G160](bugs/G160-the-directory-went-back-in-silence.md)). It takes two bad disks in the directory's group, and its own disks [cannot tell](bugs/S7-old-disk-beside-a-bad-one.md) that from a power cut.
But unlike a store's updates, nothing is lost: every name is still in some shard. On `5bddda89`, with the three members' folders put back, 20 of 20 actors read as new in a second region.

## The design

A log can go back only through a cold start, and the group records each with a random id. That begins a **round** (`DirectoryCheck`).

- A claim's answer bears a `ClaimPosition`: the round, and how many claims it had taken. The shard stores it in the batch that creates the actor. The directory keeps where its last 64 rounds ended.
  A position also [leaps with each term](bugs/G161-a-deposed-leaders-claims-outlived-a-cold-start.md).
- A name belongs to one shard number. It is granted once that shard has answered in every region that is not gone, and every coordinator has given its topology.
- A shard answers only once its own store is trusted. It drops its claims in flight, waits for a commit, and compares its position with the log. If that lacks it, or the shard has none, it first gives all its names.
- Until the coordinators have answered, only a loss is installed. The newest topology is put back, and a region that only it has is awaited too.
- A claim of a name that the directory has is answered all the while, as a hint. So existing actors are found.

Hosts ask the nearest replica for the check once a second, and five times a second while their region is awaited. The rules are one class, `DirectoryState`, which both the Raft group and the simulator run.

## What was weighed

None of the options below was built. They were set aside by reasoning.

| option | why not |
| --- | --- |
| Every shard gives all its names at each cold start | It needs no position, but each restart of a cluster would read every actor before any new name. It remains as the fallback. |
| Heirs inherit the leaver's position | It does not cover a region that is lost, whose actors may have moved anywhere. And two positions of different rounds cannot be joined. |
| Every shard gives its names once after any region has gone | It covers both, at the price of a scan after each leave. It is needless: a log that knows a region to be gone has all its claims, if the region had answered by then. |
| One wait for all shards | One slow shard would hold all names. |
| Let the topology change during the check | Two topologies could share a version, and two regions an id. |
| Make nodes unready during the wait | A load balancer would drop every node, though they serve all existing actors. |
| Take a shard of an older format on trust | An upgrade stops the whole cluster, so it is just when disks are copied and put back. Such a shard has no position, and gives its names once. |

So nothing is inherited. Only when a region goes *before* it has answered does a new round begin that holds no position, and all shards give their names. If it was lost, names also wait for its restore, which begins one more such round.

## What was missed at first

- **A claim used to be final, and hints relied on it.** Two hints of generation 1 could not differ, so the second was ignored. Now an unused claim can be lost and granted to another. A region with the old hint would have created the actor
  on an answer that named someone else, and a copy would have asked the wrong region for ever. The word of the directory, or of the region that was asked, now replaces such a hint. An heir asks the directory before it creates an orphan on one.
- **Refusing every proposal deadlocks twice.** A region that has missed the answer to its own join learns the topology only by proposing, so it now polls instead. And `tern lose` reads the topology by proposing the one it has.
- **A lost region's names outlive it, in its backup.** At first `tern lose` ended the wait, and [its actors were created again before their restore](bugs/G220-a-lost-regions-names-were-granted-before-its-restore.md).
- **Topologies cannot wait for shards,** since a shard of a new build opens only once the build is recorded. Hence the coordinators' separate answer.

## What it costs

On real processes, three regions of one node shared three busy cores, so these are upper bounds from one run. Each is the time from the command's return until 20 new names were confirmed.

| after | time |
| --- | --- |
| a restart of the whole cluster | 2.7 s |
| the upgrade from disk format 5, with 5,000 actors and a directory that had lost them all | 3.9 s |
| `tern lose` of a region that had not answered, with as many, when that still ended the wait | 5.1 s |
| `tern vouch` | 0.6 s |

No actor read as new. The refill reads every actor once. On four cores, the last of 200 new names came 4.0 s after an upgrade with 60,000 actors, and 3.2 s after one with 240,000, each with a directory that had lost them all.
So at those sizes the wait is nearly all fixed cost. A plain restart of the larger took 0.5 s. Millions were not timed.

A shard with only minted keys has no claim, so at first it was read again at every cold start. One of more than a page now gets a position all the same.

A directory that starts cold beside a dead region used to go on once that region's member was declared gone. It now also needs `tern vouch`, or `tern lose` and a restore, since a gone member beside one snapshot is the very fault.
The word is passed on only after 5 s, so that it excuses no region that was about to answer, and it holds for one round.

Each created actor adds a write of about 12 bytes to its batch, and each entry of claims one small row to the directory. The rate of claims was not measured again.

## Second directories

Disks that know of another region now wait for it, and it gives no answer to a leader whose members are all in one other region. That closes [G61](bugs/G61-a-second-directory-runs-on.md) and
[G110](bugs/G110-names-of-a-second-directory-were-granted-again.md) for such disks. Disks from before any join await nobody, so their detectors stay. Two special cases went: copies of the directory's files no longer count as empty among several regions,
and a directory that once accepted a loss no longer ties new names to the first region.
