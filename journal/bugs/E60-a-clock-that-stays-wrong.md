# E60. A clock that stays wrong moves reminders

**A stated limit** of [the fault model](../../docs/promises.md#the-fault-model). It is mended where three nodes or more are in touch, or were and two still are. It is what the fix of [E25](E25-a-fast-clock-fires-reminders.md) left.

**Showed** A host's wall clock is two hours ahead for over 70 s. A reminder with an hour to go fires. By reading, the same happens at once if a node starts with such a clock, and the reminders that
it sets are late after the clock is put back. A multi-instance actor's reminder counts from the bare wall clock of the copy that accepted the update, so it is off by any error of that clock.

**Cause** One host cannot tell such a clock from a suspend, an outage or a correction, after which reminders must fire.

**Tried** To believe a step only after ten minutes. The marked case passed, and `SteppedClockTest#aReminderThatCameDueDuringASuspendFiresOnceTheStepHasLasted` failed. It was undone.
No wait serves both. The two cases are the same, step for step, until one demands that the reminder has fired and the other that it has not. So for a host by itself no fix is possible.

**Fix** Owners and copies go by the median of the nodes' clocks. See [the region's clock](../region-clock.md).

**Left** One node, for which there is no fix, and two that have never had a third. A node of two that starts with a wrong clock cannot be told from its fellow having had one all along. A step of one of two running clocks could be told, and that has not been tried: it would still leave a wrong start. `WrongClockTest#withOnlyTwoNodesEachGoesByItsOwnClock` shows the limit.

**Test** `SteppedClockTest#aClockThatStaysAheadForMinutes*` was marked as expected to fail, on one node, where it cannot pass. It is now in `WrongClockTest`, on three, with each in turn wrong for twice as long.
That class adds a clock that is behind, one that is wrong from the start, a copy's, and a node that is down. 17 of its 20 cases fail without the median (`E60-no-majority-of-clocks`).

**Found by** A developer, while mending a neighbouring bug.
