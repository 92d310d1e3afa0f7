# Unfinished tasks: the shard sees them to their end

Its rule of three runs has since been [replaced](task-failures.md).

**The problem.** [A task's log](tasks.md) made a retry the same run, but only a caller retried. A task with no key had nobody to do so after 1.7 s. In one trial,
34 of 120 such chains stopped part-way through a cut, a kill, a stop and a pause ([E131](bugs/E131-a-slow-task-cut-off-its-caller.md)). Each had taken gold.

The options below were reasoned through, and only those in bold were built. Nothing was benchmarked.

## Where the call is kept

| option | why not |
| --- | --- |
| In the first step, with a mark made wherever that record arrives | A region keeps the records of an actor that has left, and sends them on if it comes back. A nested task's outcome is released after 20 minutes, and its stale steps last a week. The shard would have run an ended task again. Before, no retry could come so late. |
| A list in the actor's header | A sequencer's header is saved only with its state, and a hot actor would write the whole list for each task. |
| **An entry of the actor's outbox** | Chosen. A handover and a backup already take such entries along in the message that holds the actor, and the old region deletes them. So one region has the mark. |

The mark holds the call, unless its arguments pass 512 bytes. Those go to the log, since marks stay in memory and travel together. It costs a task one write and one deletion,
in batches that it had anyway. A task that only queries has no step, and so no mark.

The first plan marked only tasks that make an update. But the usual payment charges a card in blocking work and then credits, and a crash between the two is the worst case.
So blocking work marks a task too. One that fails by its own fault before any update is unmarked, or each bad voucher would be retried for days.

A task that runs at a copy has its log in that region. A leave could have waited for such tasks, but it closes the copies that they need, so both would wait for ever.
Its logs are frozen when the shard begins to bequeath, and the marks follow them to the heir.

## The ids of a task's updates

The updates of a task with no key were numbered, and passed on the client's floor. That floor passes a task when its caller gives up, and the callee then takes its updates for late repeats.
[E111](bugs/E111-a-later-task-cut-off-a-slow-one.md) looked only at the runs in memory.

| option | why not |
| --- | --- |
| Look at the marks too | It misses a first attempt that a later task has overtaken, and a mark that is on its way to an heir. |
| Give every task ids of its own | Each update would leave a record at its callee for 20 minutes. |
| Store each client's highest floor | One more read and write for each task. |
| **Series** | Built first, and since removed. Tasks share ids only within a series, which has a random number, lives in one epoch's memory, and takes no task that its floor has passed or that would pass another. To forget one is always safe. |

But a receiver forgets a numbered update after 20 minutes, so an ordinary long cut stranded every task that had one in flight ([E220](bugs/E220-a-long-cut-strands-a-task-with-no-key.md)).

| option | why not |
| --- | --- |
| Ask the receiver to keep an outcome once it is in doubt | By then it is out of reach. |
| Send the first attempt's date with every repeat | That makes a repeat safe, but a busy receiver has forgotten that date all the same. |
| Keep a series' last outcome for a week | Each match is a new actor, so the peak load would keep nine billion. |
| Await only what crosses a region | An id is fixed before anybody knows where its actor is, and a store group can be down for as long as a cut lasts. |
| Have regions tell each other the date of their oldest unheard update | It costs an update nothing, and is the way to get the speed back. It needs a minimum over all shards, which marks that move must not slip past. |
| **Await every update** | Chosen. Tasks with a key already did, and series and floors go. |

The bench's `match_end` was run alone, 300 times a second with ten payouts each, on three nodes that shared three cores with the load. Each row is one run of 20 s on a busy machine, and the builds differ by other changes too.

| | p50, ms | p99, ms | p99.9, ms | on time | server cores |
| --- | --- | --- | --- | --- | --- |
| series | 27 | 47 | 56 | 100% | 1.27 |
| every update awaited | 20 | 39 | 116 | 99.69% | 1.32 |

The guess had been 40% more CPU. So light a load may hide most of that. Neither the peak load nor the sweep of 20 minutes' records was measured.

On real processes, 8,927 tasks that nobody retried met six kills, a cut and a pause in two regions. They were nested, ran at copies, blocked, or moved their actors. 32 were half done when the load ended, and none 40 s later. No update was applied twice, and no refused task made any.

## Giving up

A run ends as *waiting* or by a *fault*. After three faults in a row the task is listed, and tried every few minutes for as long as its mark stands. The list is only in memory, and the next host finds it again.

To make a stuck task a dead letter would have needed no new command. But a dead letter says that nothing was applied, a retry could still finish the task behind the operator's back, and
a task at a copy is not in its actor's region. To reject a task whose work keeps failing would end it, and lose the gold whenever a bank was down for long enough.

Callers were told that they may retry an unfinished task for days. If the shard had finished it and forgotten the outcome after 20 minutes, that retry would pay twice. So such an outcome lasts a week.

A run that ends its node counts no fault, and the next host used to start another at once ([E221](bugs/E221-a-tasks-work-ended-node-after-node.md)). On the loop such a run earns a ban. Blocking work does not, and a dying node cannot tell which piece filled its heap.
So the mark says whether work is under way, and how many runs have not come back from it. To count every run would have held up each task that a crash met while it waited out a cut.

A retry used to replace a run that was over a minute old. Now it always waits, the run ends after three minutes, and the shard starts the next. That let a task wait for another without limit.

## Failures of blocking work

The first run was told the exception itself, and a later one a copy if that was exact. Otherwise the work was done again, and a task whose service had recovered took another way and was stranded ([E151](bugs/E151-a-failed-http-call-stranded-its-task.md)).
Three fixes had each refined the guess at which exceptions can be copied.

| option | why not |
| --- | --- |
| Copy causes from other threads too, and change nothing else | It mends the marked case. An exception with a response in a field, as most clients throw, still strands its task. |
| Tell only later runs an inexact copy | They may take another way with no check to show it, as in [E130](bugs/E130-a-constant-exception-was-copied.md). |
| Tell every run `WorkFailed(type, message)` | It is right, and the simplest. But each `instanceof` in a handler would silently stop matching, and a refund would be skipped with no fault. |
| **Tell every run what the log holds** | Chosen. That is a copy of the same class where the fields are plain, a static constant by its name, and `WorkFailed` only for the rest. |

It still breaks `instanceof` for the rest, and `==` for an exception that is kept in an instance field or has no stack trace. No run could be told those and still be the same as the next.

Several failures may share a step once three runs in a row have met the same ones ([E152](bugs/E152-two-caught-failures-stop-a-task.md)). The first version only counted the runs. Beside two failures that are always caught, one that comes
once in twenty and is not caught would then have rejected one task in twenty. Now it must come three times running.

## What is left

- A task that has heard from another actor and is unfinished at a restore is [stuck](bugs/KN5-a-restore-finishes-no-task-that-had-begun.md), in all regions, since Tern does not know which actors went back.
- A long cut keeps a mark in memory for each task that waits, and a host that is [full of them](bugs/E222-unfinished-tasks-had-no-bound.md) refuses new tasks.
- A task of an older disk format has no mark until a caller retries it.
