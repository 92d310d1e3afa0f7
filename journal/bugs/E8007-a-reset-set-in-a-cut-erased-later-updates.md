# E8007. A reset that was set in a cut erased later updates

**Fixed.**

**Found by** a scripted simulation of due reminders.

**Showed** A cut-off region begins a round of a multi-instance actor, which sets a reset for 20 s later. After 30 s it finishes a quest. When the cut healed, the quest was confirmed, and the reset then ran and erased it.
The manual says that a reminder runs before any update whose `context.now()` is as late. With no cut it does.

**Cause** `ActorEffects.holdsUp` looked only at saved reminders, and before a batch. One that an update of the same backlog has set was still among the running state's effects.

**Fix** The running state keeps the earliest time of its unsaved reminders. A batch ends before an update that is as late, and the state is saved with no pause.

**Test** `LateReminderTest`, on the loop and beside it.
