# A reminder that is due runs before the next call

## The problem

A shard sweeps its alarms in order, about thirty actors a commit. With 300,000 daily resets at one hour, the last ran long after it, and erased 17 of 20 quests that had been confirmed meanwhile.
A quicker sweep only narrows that. A failover or a slow store opens it again.

## The choice

The actor's header has its reminders, so whatever loads it can see that one is due. The test is the alarm's time and not the reminder's, because one that could not run, as under a ban, has put its alarm off and must hold up nobody.

**A single-instance actor** fires them just before it runs its queued calls, in the same batch. It does not wait for the loop's slice for reminders, which a mass reset uses up.
If they are too many for a turn, the calls wait, and run at the end of that pass without looking again. Otherwise a chain of reminders with no delay would starve them. [One gate](turn-gate.md) now does this for every kind of turn.

**A sequencer** can fire only when its running state is the saved one. So it holds back a batch, and saves without the usual pause.

| which batches wait | verdict |
| --- | --- |
| All, while any reminder is due | A chain of short reminders is always due, and would stop the ordering. |
| All, but one slice may pass after each firing | The pass may be used long after, when another reminder is due. |
| Those with an update that was made at or after the reminder's time | Chosen. Time moves on, so nothing starves, and an update's place agrees with its `context.now()`. |

A reminder that an update of the same backlog has set is not saved yet. The running state keeps the earliest such time, a batch ends before an update that is as late, and a save follows at once ([E8007](bugs/E8007-a-reset-set-in-a-cut-erased-later-updates.md)).
So an actor whose every update sets a reminder with no delay is saved for each.

Ticks hold back no batch. A lobby of megabytes with 20 ticks a second would otherwise be encoded 20 times a second, whatever that costs.

## What it costs

An actor with no reminder pays nothing, and one with a reminder a reading of the clock for each run of calls. A query that finds a reminder due waits for a commit.

## A crowd gives way

With that rule nothing was wiped, but a bystander's median call still took 63 ms instead of 3.5 while 300,000 resets ran. Every shard rang its pages at once, so each commit carried thousands of actors.
Other reminders waited behind the crowd, and each player who ever signed up was loaded daily.

| option | verdict |
| --- | --- |
| Pace all alarms while calls come | Not built. A steady 10,000 reminders a second would fall behind for good. |
| Pace only alarms that share one millisecond, in a sweep of their own | Chosen. Four pages are rung at a time, and the loop then rests from them three times as long. Other reminders stay punctual. A loop with no calls goes at full speed, and so does a crowd that is 15 minutes late. |
| No alarm at all | Chosen for `lazily()`. The rule above already runs it before the next call. |

A crowd's commits are not counted as overlapping calls, or a lone caller would be made to wait for the beat. A spread is in whole seconds, so that its alarms still come as crowds.
A lazy reminder has no alarm by which a wrong clock's date could be found, so each call looks at that.

One node with two loops shared four cores of a busy machine with a client that called every 10 ms. Each row is one run, with plain daily reminders. The changes were not measured apart.

| players | median before, ms | in the first 1.5 s | in the next 10 s | p99 before, and in those two |
| --- | --- | --- | --- | --- |
| 300,000 | 3.5 | 6.2 | | |
| 100,000 | 6.1 | 9.7 | 6.3 | 18, 31, 17 |

The loop that the client called rang about 4,000 a second, and the other 15,000. That one still shares the store, which is likely why the first seconds are the slowest.

## Skipping time in the test kit

A day of virtual time took 79 s, nearly all of it heartbeats. `advance` now asks the hosts when an actor next has work, and puts every clock ahead at once to 5 s before that.
To the nodes that is a pause of all machines, which they bear already: no wall clock steps against its monotonic one, and the shards' clocks run on. So the core needed only to say how long it is idle.
`SkippedTimeTest` runs 191 days with 90 daily reminders, on one node and on nine, in 14 s for both.
