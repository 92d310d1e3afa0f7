# O10202, E10503. An erasure dropped a sleeping task

**Fixed.**

**Found by** a test of the operator's tools from outside, and a season of a game, played from outside on real processes.

**Showed** A task took 30 gold from another player, and slept before it gave them back. `tern erase` of its actor exited with 0, named no task, and the gold was gone.

**Cause** `ActorEffects.erased` cleared the reminders, among which a sleeper lies, before the deletion could wake it.

**Fix** `Reminders.clear` hands the sleepers on. The task goes on, the erasure waits for it and names it, and `tern tasks drop` takes that id. See [the rule](../begun-tasks.md).

**Cost** An erasure waits as long as the task sleeps. Tasks that an earlier release dropped cannot be found.

**Test** `BegunTasksTest`, and `SleepingTaskTest#anErasureWaitsForItsEnd`. That replaces a case which had demanded the loss.
