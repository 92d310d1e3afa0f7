# One gate gives each turn its time

## The problem

[A reminder that is due runs before the next call](due-reminders.md). That rule stood in four places, each with its own reading of the clock: calls, letters, a sequencer's batches, and the alarm.
Trades and repairs had none. Checks from outside found five ways in which a late reset erased a confirmed update: E10510, V10302, V10303, V10304 and K10702.

## The design

`TurnGate` reads the clock once, fires all that is due by then, and opens. Its time is the `context.now()` of every turn that follows in that turn of the loop. Nothing behind it reads a clock.

If the reminders need several turns of the loop, the pass keeps its time. Once it is through, all that waited runs under that time: calls, then timers, presence, letters, trades and a repair.
What arrives meanwhile is kept back in one list, at the actor's one entry, and waits for the next pass.

| option | verdict |
| --- | --- |
| Read the clock anew in each turn of a long pass | Two slow chains of reminders are always due, and would starve every call. |
| Leave out the reminders that the pass has set, and date the turn just before them | A call that was made after such a reminder's hour would still run before it. |
| Stamp each waiting call, letter and part with its arrival | It is the same rule, in five queues. |
| Keep the time, and hold back latecomers | Chosen. |

A lazy reminder runs only ahead of another turn, and a ripe deletion goes first. Otherwise the look at an expiry would be an update.

A sequencer's updates bear their copies' times, so it asks with those. It waits for a reminder that its own clock has yet to reach. It does not do so for an update that is over 4 s ahead: a region whose clock is an hour ahead would always find some reminder to wait for.

## What the seeded test showed

`TurnGateTest` has an actor keep its own account of its reminders, and hold each turn's time against it. It draws calls, queries, letters, timers, presence and trades, piles of reminders, chains, starved loops and skewed clocks.
Its first version took `left` for a call. That is itself a reminder, and runs in the order of their times.

## What it costs

An actor without reminders pays nothing. One with them reads the clock once for a run of calls, where it read it twice. After a long pass, `context.now()` is as old as that pass.
