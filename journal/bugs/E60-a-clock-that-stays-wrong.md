# E60. A clock that stays wrong moves reminders

Open. It is what the fix of [E25](E25-a-fast-clock-fires-reminders.md) left.

**Shows** A host's wall clock is two hours ahead for over 70 s. A reminder with an hour to go fires. By reading, the same happens at once if a node starts with such a clock, and the reminders that
it sets are late after the clock is put back. A multi-instance actor's reminder counts from the bare wall clock of the copy that accepted the update, so it is off by any error of that clock.

**Cause** One host cannot tell such a clock from a suspend, an outage or a correction, after which reminders must fire.

**Tried** To believe a step only after ten minutes. The marked case passed, and `SteppedClockTest#aReminderThatCameDueDuringASuspendFiresOnceTheStepHasLasted` failed. It was undone.
No wait serves both. The two cases are the same, step for step, until one demands that the reminder has fired and the other that it has not. So for a host by itself no fix is possible.

**Fix** One is left to try where there are three hosts or more: they could compare their clocks, and go by the majority. Copies were left on the bare clock because a term does not travel with an update:
one that held back a step would set reminders early after a suspend.

**Test** `SteppedClockTest#aClockThatStaysAheadForMinutes*` is expected to fail.

**Found by** A developer, while mending a neighbouring bug.
