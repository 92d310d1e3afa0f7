# V10302. With a clock half a second off, updates passed a shared actor's reminder

**Fixed.**

**Found by** A check of clients' records against the promises.

**Showed** Points that were scored up to 442 ms after a round's end were confirmed, and then erased by its reset.

**Cause** An update bears its copy's time. The sequencer held it only for a reminder that was due by its own clock.

**Fix** [One gate gives each turn its time](../turn-gate.md). A batch that reaches a reminder's time waits until that has run, even if it is not yet due at the sequencer. An update that is dated over 4 s ahead counts as made now, or its region would never be served: such a clock is [wrong](E60-a-clock-that-stays-wrong.md).

**Cost** Such a batch waits for as long as the two clocks differ.

**Test** `TurnGateTest#underDrawnTurnsRemindersAndClocks`.
