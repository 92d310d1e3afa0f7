# X1202. A later login made a daily reminder skip its day

**Fixed.**

**Found by** A test of recent fixes from outside. The fix of [A901](A901-a-daily-reminder-fires-twice.md) brought it, and no release has it.

**Showed** A login in a region that was cut off set a shared actor's daily payout before its time. A login at home set the same after that time. After the healing, the day was not paid.

**Cause** `CalendarTimes` took every time before the one that a reminder waited for to have fired, even if the reminder was only set after it.

**Fix** A calendar's reminder is stored as `UNFIRED` until it first fires, and until then speaks for no time. One that an earlier release stored counts as having fired.
We did not keep each name's last firing beside its reminder, since that would double the header.

**Cost** Ten bytes for each such reminder, in disk format 7.

**Test** `LateCalendarTest#oneThatWasOnlySetAfterTheTimeDoesNotSkipIt`.
