# U2003. Once a task had become an update, a retry under its key paid twice

**Fixed.**

**Found by** a test of deploys from outside.

**Showed** A task had made its debit when a build rewrote it as an update. `tern check` had no objection, and the caller's retry debited again. A multi-instance actor also repeated a task that had ended (U2010).

**Cause** The comparison of schemas passed over a task that was gone. So a build could also remove or rename one in silence, and strand its runs.

**Fix** A task cannot become an update, even after builds that had neither: `SchemaHistory` keeps the names of removed tasks, also through a restore. One that `77c1a9ed` had already removed is in no record. `tern check` and `tern upgrade` refuse a build that lacks a task, until every region says that it has no unfinished run.
A node cannot ask that, and a caller may still start one during the rollout. Such a run is listed as stuck. To demand `@Dropped` was built, and undone: it refused builds and backups that have no such run.

**Cost** The name of a removed task can never be that of an update. The topology holds each such name.

**Test** `TaskAcrossBuildsTest#aBuildMayRemoveItButNotMakeItAnUpdate`, `#norMayALaterOne` and `StuckTasksIT`.
