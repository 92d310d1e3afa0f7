# B9401. After a whole restore, two sleeping tasks stayed half done

**Fixed.** The restore had no part in it. It takes several wrong clocks at once. No release has tasks that sleep, but `c06151e8` could keep a host's reminders back in the same way.

**Showed** One of 2,000 fresh seeds of `backups`: on `19c53da46`, `./tern sim --seed 582771386799 --kind backups` ends with `torn: [-275, -263]`.
Both are pledges, which take a coin, sleep for 12 s and then pay it. The restored cluster had not paid them by 400 s, and listed neither.

**Cause** Faults during the restore had stepped four of six clocks, each by another amount. A host takes the median of the clocks that it has lately heard, and that set changes.
So the median of one host swung between two clocks, 25 minutes apart, every few seconds. A step is believed once it has lasted 70 s, and each swing began that wait again.
The host stayed in doubt for good, at its old time, even after every clock had leapt 30 days. A sleep begins with a look at the clock, which waited for the doubt to end.

**Fix** Each part has a case that the other does not pass.

- After 70 s of unbroken doubt, `RegionClock` believes as much of the step as all its readings shared. To believe the last reading would fire reminders for a step of a second.
- Readings may also swing to both sides of the believed time, and share nothing. So a look at the clock waits 75 s at most, and is then told the believed time. Actors are never given a later one, so the sleep is not cut short.

**Test** `SteppedClockTest#soMuchOfAStepIsBelievedAsHasLastedThoughTheClockNeverRests` and `ServerTasksTest#aSleepBeginsThoughTheClocksNeverComeToRest`. Both fail without the fix. The audit is unchanged.
