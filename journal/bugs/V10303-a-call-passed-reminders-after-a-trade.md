# V10303. After a trade's hold, a call ran before reminders that were due

**Fixed.**

**Found by** A check of clients' records against the promises.

**Showed** A call ran while 18 reminders had been due for 185 ms.

**Cause** The time at which the first alarm rang stood for the whole hold. Reminders that came due later did not count as overdue.

**Fix** [One gate gives each turn its time](../turn-gate.md). It reads the clock when the turns are about to run.

**Test** `TurnGateTest#underDrawnTurnsRemindersAndClocks`.
