# The server starts work, and a task sleeps

**The problem.** A back end for a live game was written on `c06151e8`. A finished match could not call a webhook, nor a reminder start a trade, since only a caller could start a task.
A task could not wait, and its work was tried for ever or within one limit. A Java caller whose deadline passed had nothing to ask again with.
And 4,500 purchases at a store that never answered took all 4,096 places for blocking work, so that tasks which needed another service failed too.

These options were reasoned through. Only the chosen ones were built.

## A letter starts a task

| option | verdict |
| --- | --- |
| The sender calls the task, and keeps the letter until it ends | Every later letter to that actor would wait, perhaps for days. |
| The letter's turn sets a reminder that is due at once | It gets the rules for restores for nothing, but costs a commit and a sweep of alarms. |
| The letter's turn writes the task's first step and its mark | Chosen. They are in the batch that uses the letter up, so the task starts once. The start is an effect, so one that a restore may have repeated is a dead letter. |

The sender has forgotten the letter when the task ends. So a letter to a task brings its fallback along, and the task's actor sends that in the batch of the outcome.
To make the fallback a last call of the task was simpler, but one that threw would have ended as a rejection that nobody hears, and not as a dead letter.

## A task sleeps

A log's records expire after a week, a task is given up after half of that, and its mark stays in memory. None of that suits a million trials of 30 days.

| option | verdict |
| --- | --- |
| Keep the mark, and write the log afresh every day | About 600 bytes of memory for each, and a run of each at every failover. It remains for a task that has no header to go to. |
| Put the mark in the index of alarms, and give the records a longer term | A handover finds an actor's marks by the actor, so that needs a second index. A late copy of a record would bring back its old term. |
| Fold the mark and the log into a reminder in the actor's header | Chosen. It never expires, and moves, backups, standbys and erasure already take it along. Waking writes the records afresh. |

- A look at the clock and the end of a sleep are reads, so they are logged and replayed with no new kind of entry. The time is not part of the call, so a build may change it.
- An update's id bears a day, and receivers forget old days. After a sleep it bears the day of waking, which is in the log.
- A restore strands most tasks that had heard from another actor. For sleepers that would be all of them, in every region. One that is not yet due has done nothing since its backup, so it goes on as a reminder does.
- A retry policy is attempts and sleeps. Each failure is logged as a rejection, so the count outlasts a crash.

## Awaiting a sleeper

A task that awaited a sleeping one only repeated its call, so its log aged, and it was given up after three and a half days. Now a run that is told only "asleep" renews its log, as one does that sleeps with its mark,
and tells its own callers the same. It keeps its mark and asks every 15 to 30 s. To put it away too, the sleeper would have to wake it by a letter, which is a new protocol for a restore to meet.

Two limits are left, and each ends with the task listed as stuck. A call under an idempotency key of the task's own choice is held for only three and a half days.
And its later updates bear the day on which it began, which a receiver refuses if it has had to forget an unreleased outcome of that day.

## A build that removes a sleeping task

`tern check` and `tern upgrade` saw only marks. They now also scan the headers of the task's type, by `asleep_in` on the path of exports. That takes as long as a list of its keys, and is done only for a build that removes a task.
An index of sleepers would be quicker, but every move, restore and erasure would have to keep it. The scan can miss an actor that changes region while its page is read. That task is then listed as stuck when it wakes, until a build has its method again.

## The key

To give each task a key beforehand, as the other two clients do, would send the tasks of a multi-instance actor to its owner's region, and put new tasks in doubt for 15 minutes after a restore.
So the key is made only once a call is in doubt, and spells the number and the date that it had.

## A service that hangs

A fixed share for each piece of work would be used up by a few services. Instead each may hold as many places as are still free, as switches share their buffers: the first that hangs takes half, and the second a quarter.
Work is told apart by its task's method and the class of its lambda. The places stay at 4,096, since that many runs fit the least budget of memory.

## Tests

`ServerTasksTest` and `SleepingTaskTest` meet a crash, a move, a deploy, a leave, a restore, a promotion and an erasure. A quarter of the seeds' jobs are started by a letter, a reminder or a fallback, and jobs sleep and retry.
The seeds of backups and standbys pass coins by a sleeping task that a letter starts.
