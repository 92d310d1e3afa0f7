# A reminder that is due runs before the next call

## The problem

A shard sweeps its alarms in order, about thirty actors a commit. With 300,000 daily resets at one hour, the last ran long after it, and erased 17 of 20 quests that had been confirmed meanwhile.
A quicker sweep only narrows that. A failover or a slow store opens it again.

## The choice

The actor's header has its reminders, so whatever loads it can see that one is due. The test is the alarm's time and not the reminder's, because one that could not run, as under a ban, has put its alarm off and must hold up nobody.

**A single-instance actor** fires them just before it runs its queued calls, in the same batch. It does not wait for the loop's slice for reminders, which a mass reset uses up.
If they are too many for a turn, the calls wait, and run at the end of that pass without looking again. Otherwise a chain of reminders with no delay would starve them. Letters wait likewise.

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
