# E25. A clock that is ahead for a minute fires reminders days early

**Shows** A host's wall clock is 8 days ahead for a minute. A reminder with 7 days to go fires, and that is confirmed.

**Cause** `Affairs.fireReminders` asks only the wall clock.

**Fix** Not tried yet. Discount any large step of the wall clock against the monotonic one, and raise an alert. A host that starts with a wrong clock would
still be believed.

**Test** `LongWaitTest#aClockThatIsAheadForAMinuteFiresNoReminderDaysEarly` is expected to fail.
