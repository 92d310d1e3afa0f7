# E5702. A late daily reset erased what was confirmed after its hour

**Fixed.**

**Showed** 300,000 players had one reset time. 17 of 20 quests that were confirmed after the hour were then erased.

**Cause** A reminder ran only when its shard's sweep reached its alarm, and calls did not look at it.

**Fix** [A reminder that is due](../due-reminders.md) runs before the next call or letter.

**Test** `OverdueReminderTest`.
