# U2003. Once a task had become an update, a retry under its key paid twice

**Fixed.**

**Found by** a test of deploys from outside.

**Showed** A task had made its debit when a build rewrote it as an update. `tern check` had no objection, and the caller's retry debited again.

**Cause** The comparison of schemas passed over a task that was gone. So a build could also remove or rename one in silence, and strand its runs.

**Fix** A task cannot become an update. To remove one takes `@Dropped`, which also keeps its name from being used again, and the check then says what becomes of its runs.
To count the runs in the cluster would spare the annotation, but a caller can start one a moment later, and a node cannot count those of other regions.

**Test** `TaskAcrossBuildsTest#aBuildCannotLoseItUnawaresNorMakeItAnUpdate`.
