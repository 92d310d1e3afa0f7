# O10207. A restore dropped an erased actor's sleeping task, and did not name it

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** A task slept at the backup with 30 gold of another player. Its actor was erased later. After a restore the gold was gone, and the output named no task.

**Cause** The restore looked only for marks, and a sleeper is in its actor's header.

**Fix** `StoredTasks` finds both. See [the rule](../begun-tasks.md).

**Cost** None.

**Test** `BegunTasksTest`, and `SleepingTaskTest#aRestoreNamesItIfItsActorWasErasedSince`.
