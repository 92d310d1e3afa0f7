# Tasks: a log makes a retry the same run

**The problem.** A task is ordinary code that awaits other actors, and a retry runs it again from its start. Its updates took ids from
the task's id, the callee and a count. That is right only if every run makes the same calls in the same order, and three things
broke it, each shown in the simulator by `TaskReplayTest` on the old code:

- Branches end in the order that timing gives them. A levy of 60 gold was confirmed with 50 paid in.
- A retry is told other things. A task that pays out a balance found it empty, and was confirmed with the gold nowhere.
  Minted keys and the results of blocking work were new each time.
- A task could catch the failure of an update and make up for it, although the update had been applied. That made 5 gold from nothing.

## Options

These were reasoned through. Only the last was built.

| option | commits more, for two rounds of updates | why not |
| --- | --- | --- |
| Take an update's id from its callee, method and arguments | 0 | It mends the order of branches, but a retry that computes another amount then applies both. That is worse than before. |
| Tell the code its answers in the order that it made the calls | 0 | It mends the order too, but one slow call holds up every branch, and queries, blocking work and refusals still differ. |
| Have each callee keep a hash of the arguments with the outcome | 0 | It cannot see a retry that calls another actor, or makes fewer calls. |
| Log only once a task has been told something that could differ | 0 or 1 | A task that reads a clock of its own looks like any other. The promise would keep its "provided that". |
| **Log before every round of updates, and log the outcome** | 3 at first, then 1 | Chosen. |

## The design

A **step** holds the answers that the code was told since the last step, in order, and a fingerprint of all the calls that it has made.
An update, a nested task or blocking work leaves only once its step is confirmed. Queries leave at once. The first step also holds a seed,
a time and a region, from which come minted keys, `random()` and `now()`.

A retry replays the steps, compares the fingerprint after each, and then sends again the calls that have no logged answer. If a fingerprint
differs it sends nothing, and its caller is told *in doubt* with the reason. It is not told *rejected*: that invites a new call, which would pay twice.

The log has one writer. A task runs on the shard that owns its actor, and its steps are kept like that actor's outcomes, so the fence stops
a deposed host, a handover takes them along, and a retry through any region finds them. Within a shard, a retry joins the run under way.
Tasks used to run in their caller's region. Keeping that, with the log at the actor, would have cost a trip between regions for every step.
Only a task of a multi-instance actor with no idempotency key still runs there, since nobody can retry it elsewhere.

The code is never told that an update was refused or is in doubt. Another attempt may have applied it, so that is not a fact to act on. A failed
query is told, but only when nothing else is under way. Otherwise another branch's step would log the failure, and no retry could fare better.
The seeds showed that this was not enough. One branch did not catch its failure, another caught its own and made an update, and the step
held both, so the task was rejected half-way. [task-failures.md](task-failures.md) says why the code is no longer told of it.

Steps are separate records, each written once. One record that grows would be read back before each write, and a late page of an
old handover could overwrite it with a shorter one. They last until the outcome replaces them, and [amendments](bugs/E6-a-long-cut-pays-twice.md) between them say which updates are still safe to repeat.

## What it costs

The bench's `match_end` updates a match and then pays ten players, with a deadline of 80 ms. It was run alone, 1,500 times a second, in `failover.toml`'s
cluster with no faults. Each pair is one run of the old code and the new at the same time, on a machine with a load average near 70 on 32 cores, so only the comparison means much.

| | commits in a row | p50, ms | p99, ms | on time | server cores |
| --- | --- | --- | --- | --- | --- |
| no log | 2 | 28 | 77 | 99.19% | 1.57 |
| every step waits for its commit | 5 | 63 | 149 | 75.04% | 1.71 |
| no log | 2 | 24 | 55 | 99.99% | 1.57 |
| **an update of the task's own actor shares its step's commit** | 3 | 35 | 82 | 98.89% | 1.92 |

The guess that three more commits would fit the deadline was wrong. But the log and the task's own actor are in one shard, whose writes are ordered. So such an update
runs at once, and the code is told its result before it is confirmed, since whatever the code does next waits at the same gate. The first step, that update and the second step then share a commit.

The commit of the outcome stays. Without it, a deposed host could confirm one ending while its successor, told the last answers in another order, went on to other updates.
So a task is still about half as slow again as it was, and in the run above it missed the bench's 99% where the old code met it. The second pair's builds also differ by other changes to `core`.

Nor would it help to skip the step before a first round that depends only on the arguments. In `match_end` that step already shares a commit, and
without it a retry could not be told that its code has taken another way.

## A log that a restore took away

The ids of a keyed task's updates hang on its seed, so that a key which is used again after it was forgotten starts a whole new task. But a restore
takes the log back with its actor. The repeat drew a new seed, surviving actors applied its updates again, and it was confirmed. Six of the first 40 recovery seeds failed
once they repeated such tasks. These options were reasoned through, and the last was built.

| option | why not |
| --- | --- |
| Take the ids from the task's id alone | The restored actor tells the repeat other things, so another call could go under an old id and be confirmed. |
| The same, and have callees compare the arguments | A repeat may call another actor or mint another key. An update of a multi-instance actor had its id in the lost region, so nobody knows it. |
| Take the seed from the task's id too | Whoever chose the key could foretell the task's dice and minted keys, and the first objection stands. |
| **Run no task that may be a repeat, until none can come** | Chosen. |

Each shard notes when it takes part in a restore. For the 15 minutes in which a repeat is the same call, a missing log proves nothing of an actor in a restored era.
Any key may have been used before, so a keyed task is in doubt, and that includes new ones. A task with no key can be repeated only by its own caller, which now says
in each attempt whether an earlier one may have been applied. So those run at once. A task that another task calls counts as keyed.

The first version had three holes, which 4 of 1,000 seeds found. An actor that started afresh kept its first era if the heir of a leaving heir created it, or if
another region had asked the heir for it. And only the
regions that were there for a restore into a new cluster held back the names that its backups lacked.

A fourth was found by reading. A first attempt that is held up from before the loss until after the restore does not say that it is a repeat, although its retry may have run.
A host cannot tell how long a message lay in a socket or behind a cut, so each attempt at a task now names the latest restore of which its caller had heard. One that is older
than its actor's restore is refused. It is not put in doubt, because its caller may only be late to hear, and then its next attempt runs.

## What is left

The shard now [finishes a task by itself](unfinished-tasks.md), and logs every failure of blocking work.

- An update of a multi-instance actor has an id in one region. If the task's actor moves while such an update is unanswered, the retry
  [repeats it through that region](bugs/O2-a-leave-strands-tasks.md), and so needs it within reach. A move waits up to half a second for such a task to end.
- An update with a key of its own has its key [held at the receiver](bugs/E30-an-unheard-update-strands-its-task.md) until the task has heard, for every caller, and for up to a week.
- The outcome stays for 20 minutes, even when a Java client has taken the answer.
