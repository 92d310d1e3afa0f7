# K10710. `restore-actor` undid a reset from before the backup

**Fixed.**

**Found by** A test of the deploy and repair tools from outside.

**Showed** Players got back points whose lazy reset had been due before the backup. No query could have seen them then.

**Cause** Only the state was taken from the backup, without the reminders that it still awaited.

**Fix** Whatever reads a state that can be put back also takes its overdue reminders (`StoredLeases`). They run on the restored state before any call, as `left` does. They have run once already, so their letters become dead letters, and they change no reminder.

**Test** `TurnGateTest#aResetThatWasOverdueRunsOnTheStateThatIsPutBack`, and `RestoredOverdueTest` for backups and scans.
