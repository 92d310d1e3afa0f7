# U224. A restored dead letter passed for unapplied

**Showed** A dead letter came back from a backup under its old cause, of which the runbook says that it has not been applied. An operator who had retried it since would retry it again.

**Found by** A review of the restore, by reading.

**Cause** A restore doubted waiting letters and overdue reminders, and not dead letters.

**Fix** They take the cause `restored` too.

**Test** `DoubtfulEffectsTest.aDeadLetterThatWasRetriedSinceDoesNotPassForUnapplied` fails without the fix.
