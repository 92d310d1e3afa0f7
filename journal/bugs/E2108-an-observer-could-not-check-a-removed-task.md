# E2108. An observer could not check a build that removes a task

**Fixed.**

**Found by** a test of recent fixes from outside. No release had it.

**Showed** With an observer's token, which is all that `tern check` needed, it failed with 403.

**Cause** It asked for unfinished runs under `/v1/admin/`.

**Fix** They are under `/v1/tasks`, without their arguments and callers.

**Test** `StuckTasksIT` asks that path, but in an open cluster.
