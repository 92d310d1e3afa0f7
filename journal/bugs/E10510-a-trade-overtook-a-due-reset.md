# E10510. A trade overtook a reminder that was due

**Fixed.**

**Found by** A live-ops season that was played from outside.

**Showed** Two lazy reminders were due, and the first took over 20 ms. A part of a trade ran between them, and the reset then erased 10 of 10 confirmed purchases.

**Cause** Calls and letters each had a check of their own for due reminders. Trades had none when some were left for the next turn.

**Fix** [One gate gives each turn its time](../turn-gate.md). A part passes it like any other turn.

**Cost** A trade behind over a second of reminders is not made, and its task tries again.

**Test** `TurnGateTest#underDrawnTurnsRemindersAndClocks`.
