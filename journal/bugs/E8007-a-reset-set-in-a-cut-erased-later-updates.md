# E8007. A reset that was set in a cut erased later updates

**Open.**

**Found by** a scripted simulation of due reminders.

**Showed** A cut-off region begins a round of a multi-instance actor, which sets a reset for 20 s later. After 30 s it finishes a quest. When the cut healed, the quest was confirmed, and the reset then ran and erased it.
The manual says that a reminder runs before any update whose `context.now()` is as late. With no cut it does.

**Cause** `ActorEffects.holdsUp` looks only at saved reminders, and before a batch. One that an update of the same backlog has set is still among the running state's effects.

**Fix** A lead: have the running state keep the earliest time of its unsaved reminders. End a batch before an update that is as late, as for one that lacks room, and save.

**Test** `LateReminderTest#thoughBothWaitedInOneJournal`, in [a patch](../unlanded-task-attacks.diff).
