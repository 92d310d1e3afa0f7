# K10702. An overdue lazy reset wiped a restored actor

**Fixed.**

**Found by** A test of the deploy and repair tools from outside.

**Showed** `tern restore-actor` confirmed 500 points. The player's next query gave 0.

**Cause** A repair did not look for reminders that were due.

**Fix** [One gate gives each turn its time](../turn-gate.md). A restore passes it. If a reminder ran, the actor has changed, so the command reads it again and prints the true difference.

**Test** `TurnGateTest#aResetThatIsOverdueErasesNoRestoredState`.
