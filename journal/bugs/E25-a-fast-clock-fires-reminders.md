# E25. A clock that is ahead for a minute fires reminders days early

**Shows** A host's wall clock is 8 days ahead for a minute. A reminder with 7 days to go fires, and that is confirmed.

**Cause** `Affairs.fireReminders` asks only the wall clock.

**Fix** Not tried yet. Discount any large step of the wall clock against the monotonic one, and raise an alert. A host that starts with a wrong clock would
still be believed.

**Test** `LongWaitTest#aClockThatIsAheadForAMinuteFiresNoReminderDaysEarly` is expected to fail.

**Seen again** [The check of the promises](../../audit/promises/RESULTS.md) on `20f2f3b0` broke R45 once: a reminder of 2.5 s, set as a clock that was an hour ahead was put back, had not rung 45 s later.
By reading it was stored as due in an hour. `LongWaitTest#aReminderThatIsSetWhileTheClockIsAhead*` shows that, and is expected to fail.
