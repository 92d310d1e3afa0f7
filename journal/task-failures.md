# Whether a task has caught a failure

**The problem.** A query or blocking work may fail, and an update may be lost, and the next try may fare better. If the task's code catches that, its choice must be logged. If not, logging it ends the task half done.
Tern guessed from what followed: an update meant caught, and a rejection meant not. Both guesses were wrong in plain use ([E908](bugs/E908-an-observer-was-taken-for-a-handler.md), [E904](bugs/E904-a-task-that-caught-a-failure-never-ended.md)).

## The design

Such failures are told once nothing else is under way. `ToldFailures` then reads what the code did.

| what the run sees | what it does |
| --- | --- |
| The task's future fails with the failure, or with anything but a `Rejected`. | It ends with no outcome. If the code has asked for a refund since, runs do so for 5 s, and then send it and reject the task. |
| The future fails with an exception that is older than the failure, and no handler was seen. A join shows only one branch's. | The same. |
| That happens only after another branch's step has logged the failure. | The next run leaves it out. If the code still makes the logged calls, none rested on it, so the log retracts it and the call is made again. |
| One failure is seen to be caught, after others that are not. | The next run tells that one first, so that the others need not be logged. |
| Anything else | The failure is caught. |

`TaskFutures` sees handlers, through a subclass of `CompletableFuture`. What one run has found out is in the `FailureFindings` of the task's mark, in memory only.

## Counts and refunds

`whenComplete((_, _) -> stats.count())` must not end a task, and `whenComplete((_, e) -> { if (e != null) self.refund(); })` must. Both make an update and let the failure go on, so no length of waiting suits both.
`CallOrigin` reads from the stack which callback makes a call, and from its class whether it reads its parameters. `TaskDeeds` knows what the task has changed.

| the call comes from | it is |
| --- | --- |
| a `whenComplete` that reads neither parameter | a count: a success leads to it too |
| one that reads them, and calls an actor that the task has not updated | a count: it can undo nothing. A trade, a task or an update that can send letters may reach any actor, and blocking work may undo earlier work. |
| any other callback | a refund |

To take a refund for a count leaves a task listed as stuck. To take a count for a refund ends it half done, so even a refund waits out a blip.

## Options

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

## What it costs

A task with one failure, or several that are each caught, goes on in the same run; several used to take three runs. Several under one handler take one run more, about a second.
A refund that the task does not await comes after 5 s or more, while the work is tried again. Each update of a task walks a few frames of the stack. A part of [E912](bugs/E912-a-handler-that-tern-cannot-see.md) is left.
