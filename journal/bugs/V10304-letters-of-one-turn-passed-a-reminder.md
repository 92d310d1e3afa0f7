# V10304. Letters of one turn passed a reminder that came due meanwhile

**Fixed.**

**Found by** A check of clients' records against the promises.

**Showed** Letters with a `context.now()` up to 18 ms after a reset's time were erased by it.

**Cause** Reminders were looked for once, and each letter then read the clock anew. So did calls.

**Fix** [One gate gives each turn its time](../turn-gate.md). Nothing behind it reads a clock.

**Test** `TurnGateTest#underDrawnTurnsRemindersAndClocks`.
