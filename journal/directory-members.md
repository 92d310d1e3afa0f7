# The directory's members, and its rebuilding

## The problem

With three regions the directory had three members. On nine real nodes at `c06151e8`:

| fault | what became of new names, everywhere |
| --- | --- |
| One machine down in each of two regions | Stopped until one was back. |
| A disk lost in each of two regions | Stopped for good. The remedy was a restore into a new cluster. |
| A region destroyed, and a power cut of one machine elsewhere | Stopped for 98 s. `tern promote` was silent for 63 s, failed, and needed `tern gone` first. |

No region had lost its own majority in any of these.

## How many members

For three regions. Only the chosen one was built, and the other rows are arithmetic.

| members | any two machines | a region, and a machine that restarts | copies of an entry that go abroad | nodes to spare, of three |
| --- | --- | --- | --- | --- |
| 3 | no | only with [a record](last-run.md) | 2 | 2 |
| 5, or 7 | yes | not if the region has 2, or 3 | 3 to 5 | 0 to 2 |
| **6** | yes | **yes, after a pause** | 4 | 1 |
| 9 | yes | yes, even while that machine is down | 6 | 0 |

Nine needs no new rule in the guard, and never pauses. It was a close call. Six stores a third less, and leaves each region a node that can take a dead member's place, or be drained onto.
**The price:** while a region is away, two of the six other machines' restarts cost nothing, and four stop new names until they are back. With three members it was the other way round.

Five regions bear all this with one member each, so they stay as they were. Two regions get five members, since that is what a promotion leaves of three.
The planner makes one change at a time, so a cluster of an older release grows by itself. A local cluster is founded with all six.

Adding members while a region is silent would remove the pause. It was not built, because every long cut would then copy the whole directory twice.

## Half is enough to remember

Without a region's two members and one that has restarted, three of six are left. They cannot elect a leader. But every majority has one of them, so they hold all that was committed.
[The guard](replica-guard.md) accepted such a set only with a leader in it, for this reason: a silent leader may hold the restarted replica's forgotten acknowledgement, get one of the three to take the entry *after* that has answered, and commit.

So the replica first makes that impossible (`HalfQuorum`).

1. It notes the highest term of the three. One of them helped to elect any leader that it can have followed, so none had a later term.
2. It backs whoever would stand, in the pre-vote alone. The election fails for want of its vote, and leaves the three in a later term.
3. No such leader can now commit. The best of their logs is its mark, and it votes in the next election.

It still waits the 15 s in which a forgotten vote may count. Two majorities of six share two members, so one forgetful voter could do no harm, and we could have skipped that wait for a disk that looks sound.
But two old disks would then be trusted. The three are warm, so there is no cold start, and no wait for the absent region.

## Rebuilding

[The check](directory-check.md) already gave an old directory what it lacked. So where the guard used to wait for an operator, a directory that spans regions now jumps its terms, and starts cold from the best log. Every member must still answer, or be declared gone.

If no log is left, three things were missing.

| missing | now |
| --- | --- |
| Who the members are | Each node keeps the last plan. An empty replica tells the newest that its region has seen, and the newest of all counts. |
| Anyone to open a replica | A node does so if that plan names it, and no leader makes plans. |
| Whom the check must ask | It awaits a topology from any region, and then every region in that. |

It needs no command, since there is nothing for an operator to know or to accept. A directory in one region is not rebuilt: it may be old disks from before the others joined, and its store has usually gone with it.

## What the seeds found

`./tern sim --kind directory` runs the shipped store on nine nodes. Each region claims old and new names throughout, and no name may get two owners.

| seeds that failed | cause |
| --- | --- |
| 10 of the first 1,000 | The newest member was in a plan that its own region had not seen, so it never opened a replica. The others now call it. |
| 7 of 3,000 | Those that had been admitted stopped telling their plan, and the rest fell back on an older one. Whoever began anew now decides the members. |
| 5 of 3,000 | A disk from before a rebuild waited 15 s, was set aside, and waited again. The wait now counts from the last run that may have voted. |
| 1 of 3,000 | A name got two owners: [G161](bugs/G161-a-deposed-leaders-claims-outlived-a-cold-start.md). |

Then the seeds of standbys, upgrades, calls and recovery were run with a directory that lost everything at random times ([the patch](directory-members-attack.diff)). That found [G162](bugs/G162-a-rebuilt-directory-forgot-the-dead.md).
It also showed that a command's change of the topology was lost if the directory went in the second before a coordinator's next poll. The host that proposes a change now keeps it, and passes it on at once.
With all the fixes, 3,000 fresh directory seeds passed. The attack's seeds were not run again after that last change.

A second reader scripted the loss beside a promotion, a leave and restores (`RebuiltDirectoryTest`). A new cluster that awaited its backup then waited for ever, since regions with no id gave no topology. They now do.

## On real processes

Nine nodes shared four cores of a busy machine, and each fault was tried once.

| fault | first new name, after the command that dealt the fault |
| --- | --- |
| Two members lose power, in two regions or in one; one does, and another is wiped; two are wiped in one region | 0.2 to 0.4 s |
| Two are wiped, after an upgrade from `c06151e8` | 1.5 s. It had six members by the time that `tern up` returned. |
| All nine nodes are killed, and all six replicas deleted | 0.2 s after `tern fault start` returned. All 23 earlier names kept their actors. |
| A region and one machine elsewhere lose power | `tern promote` took 22 s, with no other command. |
| Two more machines lose power after that promotion | 0.2 s |

## What is left

- A region is away, and a member elsewhere *stays* down: new names wait for either.
- A region is away, and two members elsewhere lose power: it takes `tern gone`, which now accepts all of the region's members at once.
- Most members are in regions that are gone for good, as when the older of two is: it takes a restore into a new cluster.
- A cluster whose directory is lost before any coordinator has seen a topology must be founded again.
- The rate of claims with six members was not measured.
