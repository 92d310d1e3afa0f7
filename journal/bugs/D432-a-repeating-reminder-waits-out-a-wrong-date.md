# D432. A repeating reminder waits out a date that was wrong

Open. Found by reading, and not run.

**Would show** The region's clock is a month ahead for over 70 s, and is then set right. A daily reminder fires once at the wrong date, and then not for a month. So does one with a period of 10 s or more.

**Cause** Its next time is worked out when it fires. Only `Reminders.startTimer` pulls back a time that is too far off, and only for ticks. A sleeping actor's alarm is not looked at until it is due.

**Lead** Wake the actors whose alarms were set during a leap, once it is undone. Until then, call `repeat` again under the same name.
