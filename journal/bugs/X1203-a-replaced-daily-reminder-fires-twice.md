# X1203. A daily reminder that was replaced, and not cancelled, still fired twice

**Fixed.**

**Found by** A test of recent fixes from outside.

**Showed** A login in a region that was cut off set the daily payout again before its time. It fired at home, where an update then gave the name another hour, or a plain `remind`. After the healing, the day was paid again.

**Cause** Only `cancel` left a record of how far a reminder had come. There was one for each name, the next `repeat` dropped it, and only 64 were kept.

**Fix** To replace a reminder now cancels it first. `CalendarTimes` keeps a record for each name and schedule that has fired, for a week. Single-instance actors keep them too, since the next host's clock may be a second behind.

**Cost** Up to 512 KiB in the header of an actor that ends thousands of such reminders in a week. Beyond that the oldest are forgotten.

**Test** The four cases of `LateCalendarTest` from `oneThatGaveWayToAPlainReminderDoesNotFireAgain` on.
