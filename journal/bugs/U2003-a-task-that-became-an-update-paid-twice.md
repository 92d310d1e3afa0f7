# U2003. Once a task had become an update, a retry under its key paid twice

**Partly fixed.** No record is kept of a task that was removed. So a later build can give its name to an update, and a key from before may then be applied again.

**Found by** a test of deploys from outside.

**Showed** A task had made its debit when a build rewrote it as an update. `tern check` had no objection, and the caller's retry debited again. A multi-instance actor also repeated a task that had ended (U2010).

**Cause** The comparison of schemas passed over a task that was gone. So a build could also remove or rename one in silence, and strand its runs.

**Fix** A task cannot become an update. `tern check` and `tern upgrade` refuse a build that lacks a task, until every region says that it has no unfinished run.
A node cannot ask that, and a caller may still start one during the rollout. Such a run is listed as stuck. To demand `@Dropped` was built, and undone: it refused builds and backups that have no such run.

**Test** `TaskAcrossBuildsTest#aBuildMayRemoveItButNotMakeItAnUpdate` and `StuckTasksIT`. `#norMayALaterOne` is expected to fail.
