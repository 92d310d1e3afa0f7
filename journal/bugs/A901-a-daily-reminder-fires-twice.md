# A901. A shared actor's daily reminder fired twice for one day

**Fixed.** The first fix left [X1203](X1203-a-replaced-daily-reminder-fires-twice.md), and brought [X1202](X1202-a-later-login-makes-a-daily-reminder-skip.md).

**Found by** A test from outside of what surrounds Tern: clocks, zones and JVMs.

**Showed** A guild set its daily payout again at each login. A copy accepted a login just before the time, and the sequencer ordered it just after. All five guilds were paid twice.

**Cause** `repeat` works out the first time from the update's `now()`, and `Reminders.set` took it though it had fired. By the same mistake, a `repeat` just after the time, before the alarm had rung, skipped that day, in any actor.

**Fix** `CalendarTimes` passes over the times that the name's earlier reminder has had, and keeps a time that is still to fire if the new schedule has it too, even if the update cancels first. An actor remembers how far its cancelled ones had come,
since a logout and a login may both arrive late. We did not just skip every time that has passed: a reminder that is first set during a cut would miss its day.

**Cost** In disk format 7 those are stored among the reminders, under names that begin with `tern:cancelled:`.

**Test** `MatchesTest#aDailyReminderThatIsSetAgainAcrossACutFiresOnceThatDay` and `#norIsItSkippedIfItIsSetAgainJustAfterItsTime`, and `LateCalendarTest`.
