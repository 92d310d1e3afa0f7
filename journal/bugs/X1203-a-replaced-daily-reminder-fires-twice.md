# X1203. A daily reminder that was replaced, and not cancelled, still fires twice

**Open.** No fix has been tried.

**Found by** A test of recent fixes from outside. The cause is from reading.

**Class** a reminder fires twice; what is left of A901. Minor.

**Promise** effects.md, as for X1202. It names cancelled reminders, and is silent on replaced ones.

**Takes** a login in a cut-off region sets the daily payout again before its time. It fires at home, and an update there then gives the name another hour, or a plain `remind`. The cut heals.

**Expected** that day's time fires once, as it does after `cancel`.

**Cause** `Reminders.java` (`set`) replaces without `noteCancelled`, and `CalendarTimes.java` looks only at the present schedule.

**The release** has it too, and also after `cancel`.

**Test** `./tern bugs X1203` is expected to fail.
