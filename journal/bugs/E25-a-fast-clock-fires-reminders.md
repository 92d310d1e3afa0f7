# E25. A clock that is ahead for a minute fires reminders days early

**Showed** A host's wall clock was 8 days ahead for a minute. A reminder with 7 days to go fired, and that was confirmed. And one of 2.5 s, set while a clock was an hour ahead,
was an hour late once that was put back, which broke R45 in [the check of the promises](../promise-runs.md).

**Cause** Reminders were set and fired by the bare wall clock.

**Fix** An actor's owner reads `RegionClock`, for `context.now()` and for reminders alike. It notices a step against the monotonic clock. That may be a mistake, a correction or a suspend,
so until the step has lasted 70 s it gives the earlier of the two times. The earlier may be the wrong one, so a reminder that is set meanwhile also keeps a term on the shard's clock,
which is never fast, and is put off until that has run, on whichever host.

We did not let the shard's clock fire a reminder that the wall clock had set late: the actor would see a `context.now()` before the time that it had asked for.
What that left is [E60](E60-a-clock-that-stays-wrong.md), which [the median of three clocks](../region-clock.md) closes.

**Test** The two cases in `LongWaitTest` failed before, and pass. `SteppedClockTest` adds a suspend, a correction either way, a clock that is behind, and a failover. Three of its cases failed with the term taken out. The check with real processes was not rerun.
The simulator's market ends with a leap of all clocks, to bring out every reminder. It now waits until the leap is believed.

**Cost** For 70 s after a suspend or a correction ahead, an owner's `context.now()` is behind, and the reminders that came due in the gap wait. One that is set in the 70 s after a step is late by as long
as its shard has no host, as `deleteAfter` is. It takes 9 bytes more, in a form that is new in disk format 4 and backup format 3. Older reminders are read as they are.

**Attacked** A step was at first believed after two minutes. By reading, that would have failed `EffectsIT`, which gives a reminder 90 s after a step, so it is now 70 s. Three cases set their reminder in the moment for which
[K16](K16-a-held-attempt-is-applied-again.md) refuses updates, and failed. They called again, until that refusal was deleted. The cases in which a step must delete nothing early ended before it was believed. `AlarmsTest` now also waits for that, and `EffectsIT` does not.

**Found by** The reviewers of `675720e5`.
