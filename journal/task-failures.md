# What a task is told of failures

**The problem.** A query or blocking work may fail, and an update may be lost, and the next try may fare better. Up to `c06151e8` the task's code was told, and Tern guessed whether it had caught that.
One outage of 12 s, with no crash, left five of six ordinary tasks half done and unlisted. A purchase was forgotten if the app store was down for 5 s, and a card whose charge was a record was charged eight times.

## The design

It is the contract of Temporal and Restate. A failure that may pass never reaches the code, so there is nothing to guess.

| question | chosen | the other way |
| --- | --- | --- |
| Who retries? | The run ends once nothing else is under way, and the shard's next run makes the call again. That path had its backoff, its list and its bounds already. | Retries within the run keep the run and its actor in memory throughout an outage. Only calls with a limit do so, since a fallback after 300 ms cannot wait for another run. |
| May a task that only reads have its old fallback? | No. It asks for one with `within`. | A prototype told such a task, and threw the run away if it then made an update. That is a second contract, and a handler that sometimes runs. |
| When does a limit begin? | At the step that holds the call, by that step's age. A query gets a step when it first fails. | A deadline in the log needs a new field. To count from each run's start, a limit of over three minutes would never be reached. |
| How is a timeout logged? | As a refusal with a fixed reason, which no host gives. | A flag in `Answer.Rejected` would go on every wire for what never leaves a log. |
| What if the code throws? | The run waits for what has left, logs only how that ended, and is tried again. If nothing can have changed, the task is rejected. | An ordinary step says which calls followed from its answers. A mended build makes more, and would be stuck. To log nothing does the work again at each retry. To list every such task lets a player fill the list with a key that is too long. |
| When is work's result logged? | At once. | With the next update, as before: work that a failed query followed was done again at each retry. |
| How is a record logged? | `WorkResults` names its class and components, by reflection. Even the first run is told the copy. | Generated codecs cannot be had: the type shows only in a method's body, which has its types after the processor has run. Java's serialization needs `Serializable`. |
| A subclass of `Rejected`? | It keeps its class, as before. | A plain one is simpler, but an `instanceof` would silently stop matching, and its refund be skipped. |

## Old logs

Logs of disk format 7 may hold such failures, and a replay tells them. If the code then fails, `LoggedFailures` has the next run leave one out. If the logged calls are still made, that failure is retracted and its call is made again.
If all are needed, the task is rejected, as it would have been. `OldDataIT` finishes twelve such tasks on disks that `c06151e8` wrote.

## What is left

If a branch throws while another goes on, the other's steps fix the calls, so a mended build can only add the missing one later in the task.

## The guesses that this replaced

If the task's code catches a failure, its choice must be logged. If not, logging it ends the task half done.
Tern guessed from what followed: an update meant caught, and a rejection meant not. Both guesses were wrong in plain use ([E908](bugs/E908-an-observer-was-taken-for-a-handler.md), [E904](bugs/E904-a-task-that-caught-a-failure-never-ended.md)).

### How they worked

Such failures are told once nothing else is under way. `ToldFailures` then reads what the code did.

| what the run sees | what it does |
| --- | --- |
| The task's future fails with the failure, or with anything but a `Rejected`. | It ends with no outcome. If the code has asked for a refund since, runs do so for 5 s, and then send it and reject the task. |
| The future fails with an exception that is older than the failure, and no handler was seen. A join shows only one branch's. | The same. |
| That happens only after another branch's step has logged the failure. | The next run leaves it out. If the code still makes the logged calls, none rested on it, so the log retracts it and the call is made again. |
| One failure is seen to be caught, after others that are not. | The next run tells that one first, so that the others need not be logged. |
| Anything else | The failure is caught. |

`TaskFutures` sees handlers, through a subclass of `CompletableFuture`. What one run has found out is in the `FailureFindings` of the task's mark, in memory only.

### Counts and refunds

`whenComplete((_, _) -> stats.count())` must not end a task, and `whenComplete((_, e) -> { if (e != null) self.refund(); })` must. Both make an update and let the failure go on, so no length of waiting suits both.
`CallOrigin` reads from the stack which callback makes a call, and from its class whether it reads its parameters. `TaskDeeds` knows what the task has changed.

| the call comes from | it is |
| --- | --- |
| a `whenComplete` that reads neither parameter | a count: a success leads to it too |
| one that reads them, and calls an actor that the task has not updated | a count: it can undo nothing. A trade, a task or an update that can send letters may reach any actor, and blocking work may undo earlier work. |
| any other callback | a refund |

To take a refund for a count leaves a task listed as stuck. To take a count for a refund ends it half done, so even a refund waits out a blip.

### Options

| option | why not |
| --- | --- |
| Only compare the future's exception with the failure | It mends both scripts. But a neighbour's rejection then hides an uncaught failure, which the old guess had tried again. |
| Go on once three runs have met the same failures, as before | An outage of a few seconds ends a task half done. |
| Count a handler only for the very exception that it is given | Built first. A handler of several branches is given one, so the others looked uncaught, and drawn tasks never ended. |
| Find the least set of failures that leads to an update, by running again | A hundred failures under one handler take a hundred runs. |
| Never send what the code asks after an uncaught failure | Built. A refund from `whenComplete` was never sent ([E1102](bugs/E1102-a-refund-was-never-sent.md)). |
| Send it after 7 s | Built. In an outage of a minute, drawn tasks then left other branches half done, in five seeds of six. |
| Send it after five minutes | Built. Refunds came that late, and a longer outage still ended a task half done. |
| Try the work again before the code hears of it, and then make every failure final | Each handler would wait that long, and a longer outage would end each task that has none. |
| Run the callback once more as if for a success, and compare its calls | It would run the code for a success that never was, and `result == null` would look like one. |
| Hold back what `whenComplete` asks until the task ends | It reorders a task's updates, and old logs would not replay. |

### What it costs

A task with one failure, or several that are each caught, goes on in the same run; several used to take three runs. Several under one handler take one run more, about a second.
A refund that the task does not await comes after 5 s or more, while the work is tried again. Each update of a task walks a few frames of the stack.
