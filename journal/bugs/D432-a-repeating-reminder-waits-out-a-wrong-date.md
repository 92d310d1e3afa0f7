# D432. A repeating reminder waits out a date that was wrong

Found by reading.

**Would show** The region's clock is a month ahead for over 70 s, and is then set right. A daily reminder fires once at the wrong date, and then not for a month. So does one with a period of 10 s or more.

**Cause** Its next time is worked out when it fires. Only `Reminders.startTimer` pulls back a time that is too far off, and only for ticks. A sleeping actor's alarm is not looked at until it is due.

**Fix** The alarm of an actor with such a reminder holds the time at which it was set, and its shard stores the latest of those. If that lies in the future, `MisdatedAlarms` wakes those actors. A reminder is then pulled back, unless the only time that it skips is the one that fired early.

The first fix acted on a step back at once. A clock that was a month behind for some seconds then made a daily reminder fire an extra time. It now waits until the step is believed.

**Test** `WrongDateTest`.
