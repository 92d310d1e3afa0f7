# Store groups grow with the region

A region's number of groups was fixed at its founding. With the default of one, a fourth node stored nothing, and every commit of 24 nodes went through one leader.
Founding with 64 cost an idle node of three 393 threads and 16% of a core. So groups are added, and shards move to them.

## Options

An earlier design added and retired groups. It failed 2 of 240 seeds, one by forking a shard, and was not landed. The others were given up on paper.

| question | chosen | given up, and why |
| --- | --- | --- |
| Do groups go again? | No. They double, up to 16. | Retiring them. Each number then has five stages, which a standby, a cut and an old disk must all agree on. Sixteen groups on three nodes cost only smaller batches. |
| Which way do shards move? | Only to a higher group. So a search ends, and of two copies the higher is the later. | Even runs for any count. They move nearly every shard at each change. |
| Who says where a shard is? | The logs of its groups. One that has let it go redirects. | A table in group 0. It puts a third group into every pause, and can disagree with the other two after old disks or a promotion. |
| Does a move end the epoch? | No. The epoch, its sequence and its cold start's id go with the shard. | Ending it. Every moved shard would drop its actors, lose tentative updates in flight, and ask the other regions for its marks. |
| How is a shard copied? | Live, with the source noting in memory which keys are written. | Sealing first pauses for as long as the copy takes. |
| How many nodes for a group? | Three, in `GroupCountPlanner.groupsFor`. | One. Each host could then commit to a leader on its own node, at three times the syncs. |

## A move

Each step is a log entry that names the attempt, and does nothing out of turn (`MoveRules`). The source's leader sends them.

| step | in | the shard is then |
| --- | --- | --- |
| `Leave` | source | served, with a note of the target |
| `Expect`, `Copy`... | target | arriving, in numbered pages |
| `Seal` | source | whole, and not served |
| `Copy`..., `Take` | target | served there |
| `Release`, `Discard`... | source | deleted, but for a state that points to the target |

After any failure the source's leader, whoever that is by then, logs `Refuse` in the target. If that had taken the shard it releases, and if not it resumes.

## Why it is safe

- **One server.** `Take` follows `Seal`, and `Resume` follows a `Refuse` that came before any `Take`. The target's log orders those two.
- **Nothing is lost.** Keys are noted from before the first page, and the last pass begins after the seal is applied. `Take` needs every page. `Release` needs `Take`.
- **A group that goes back whole** has a cold start. In the target that spoils the attempt. In either, it ends a sealed shard's epoch and changes the id that fences show, so the shard asks its witnesses.
  A source that goes back to before a move believes that it holds the shard. That is the fault of any old store, which witnesses can find. So [does the source](bugs/F2-a-shard-in-two-groups-was-ignored.md), once it tries to move the shard again.
- **Witnesses** are chosen by a shard's founding group, so a move does not change them. One counts only if it has no replica of [the group that took the batch](bugs/F1-a-moved-shard-skipped-its-witness.md).
- **Founding.** Group 0 logs the founders of each new group, once.
- **A promotion.** Each step bears the vector of the one before as its needs, so a cut is a prefix of the move. A group opens only once the topology lists it, so the cut has every group with a shard.
  The promoted store adopts each further group before it lists it, since the old site may still be shipping a namesake.
- **A backup** follows a shard from its founding group through the views of one cut. Group 0 says how many groups were open at the cut.
- **An erasure** purges every group in which the shard could ever belong, since one that does not serve it still logs what it is sent.

## Seeds

The first 500 had 11 failures: seven of the erasure below, and four of the simulator. Then 1,780 ran on several commits, and three failed: one by the simulator's secret, one by a task's sleep under a
wrong clock, and one by a standby that found no holder with room. A seed from another run found the purge that never ended. Then `15f54d115` passed 2,000 fresh ones in a row, from 211283697360.

## Attacked

Scripts had a deploy, a promotion, and the leave of the standby, the spare or the region itself each meet a full standby, two full holders, and one or both catching up after a cut, on stores that grow.
All 180 runs kept the books, 160 of them on a build that [prunes](catching-up.md) whatever is 30 ms behind. `FullHoldersTest` keeps four. That build also ran 60 `mixed` seeds, which have backups and restores, with disks filled before each step. None lost anything, and four were slow:

- Three leaves took over a minute, and ended within five and a half. A region remembers for five minutes that a former holder was short, and does not choose it meanwhile, even to replace one that is leaving.
- One backup gave up with a clear error. It begins again whenever a standby's plan changes or groups are listed, and only six times.

Reading found two losses, which scripts then showed: [R9501](bugs/R9501-giving-up-full-holders-dropped-marked-updates.md) and [R9502](bugs/R9502-a-standby-alone-can-lack-a-shard-that-moved.md). Both are mended.

## From 3 nodes to 24 and back

`GrowthIT` with `-Dtern.growth.nodes=24`: 24 callers at about 70 calls a second in all, and every process on four cores that others used too. Twenty-one nodes were then drained together.

| run | while it grew to 8 groups | until it had shrunk, those included |
| --- | --- | --- |
| 1 | 4,358 calls, none failed, the slowest 467 ms | 6,152 calls, **one refused** after 1.6 s |
| 2 | 4,859 calls, none failed, the slowest 445 ms | 6,639 calls, none failed, the slowest **4.9 s** |

A third run had one refusal and six calls in doubt, of 10,395. All seven began in one millisecond, as the drains did, and timed out after 1.7 s. The three nodes that stayed had some 900 shards to open, and their starved loops opened 20 to 180 a second each.
`DrainPacer` goes by a host's calls, so hosts with few give up all their shards at once. Pacing by the count of shards too would have spared those calls, and was not built. Nor was it run on cores of its own.
Its slowest call, of 2.4 s, was the test's own doing: all its callers stood still while it started 21 commands in the same process. That is likely to be the 4.9 s too.

With six nodes, the slowest of 3,400 calls took 167 and 248 ms. The last doubling took 18 s from its plan to its last move.

## Deleted rows

Merges follow the count of new files, so a replica with few writes never dropped what was deleted: 605 MiB of 605 stayed. RocksDB's count of tombstones says nothing of their rows' size, and misses replaced rows.
So `SpaceSurvey` compares what 16 shards take in the files with what a scan of them finds, and the files are rewritten if 40% is waste. That is below the half which a doubling leaves behind. Then 11 MiB of 547 stayed.

## Wrong guesses

- The earlier design compared cold starts in a standby that was filled in mid-move. A fill does not copy that row, so the standby would never have taken the shard. The rules now go only by what a fill copies.
- It purged only groups that had served the shard, and a standby's stopped disks could hold a shard in no group.
- It kept one commit pipeline for each founding group, so a host of a grown region had one commit in flight, and one slow group held up all.
- An erasure's mark was logged in an idle group only until its leader was clean. A follower's log goes only as it grows, so 7 of 500 seeds never finished.
- A purge waited for the log's oldest file to go, though a fetched snapshot had already taken it. Only the next full file ended that, which an idle group never wrote.
- The simulator's secret had the key of the erasure's mark, so a lagging replica seemed to have passed the mark. All but the last 683 seeds ran so.

## Three machines against twenty-four

**The question.** Does a region's throughput grow at least fourfold from 3 nodes to 24, once its groups have grown by themselves? Nodes on one machine share its cores and its disk, so only separate machines can tell.
The smallest cluster that answers it has 24 servers of two cores, and four generators.

**The answer: it doubles within a bound on latency, and does not grow fourfold.** `players-steps.toml` ran once for each size, on `178e68d5`, on shared virtual machines of two cores. The 24 began with one group, and had eight within 40 s.
They were other machines than the three, and worse: the bench's control took 43 ms there, against 6. No answer was wrong. No step of either run was 99% on time, and the second is void for its generators.

| servers | most calls a second with a p99 of 200 ms | the median at the lowest step | the highest step of which 99% succeeded | µs a call |
| --- | --- | --- | --- | --- |
| 3 | 140,000 | 15 ms | 200,000, the highest offered | 22 |
| 24 | 280,000 | 31 ms | 560,000 | 31 |

At 340,000 calls a second, the 24 had a fifth of their cores idle. Tern used 14 of the 48, and the tunnels 9. The hosts' loops waited for a core longer than they ran, and the store's threads three times as long.
A node's traffic is spread over eight times as many peers, so its messages are smaller and its threads wake more often. Commits took 20 to 30 ms.
