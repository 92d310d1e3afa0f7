# X1202. A later login makes a daily reminder skip its day

**Open.** No fix has been tried.

**Found by** A test of recent fixes from outside. The cause is from reading.

**Class** a wrong result, new with the fix of A901.

**Promise** effects.md, "Setting a calendar's reminder again, as at each login, neither repeats nor skips a time. That holds if the update is ordered long after a copy accepted it". A901's page names the reminder that is first set during a cut.

**Takes** a multi-instance actor whose daily reminder is not set, or was cancelled. A login in a cut-off region sets it before its time. A login at home sets the same after that time, before the healing.

**Expected** the day is paid once, as it is without the second login.

**Cause** `CalendarTimes.java` (`hasPassed`, used at line 40) takes every time of the schedule before `earlier.dueMs()` for one that has fired, even if the earlier reminder was only set after it. It needs the last time that really fired.

**The release** does not have it. It paid all three once.

**Test** `./tern bugs X1202` is expected to fail.
