# O4103. A task that was finished after a restore used a version from before it

**Fixed.**

**Found by** A test on real processes of the fix of [KN5](KN5-a-restore-finishes-no-task-that-had-begun.md). No release had it.

**Showed** A task waited for a lost region with `ifVersion`. After the restore that number named another state, which the task overwrote.

**Cause** Only the task's log was judged, and not a version among its arguments.

**Fix** A task from before a restore makes no conditional update of another actor, and calls no task, which might be passed the version. It stops there, and is listed.

**Cost** Such a task must be mended by hand, as before that fix.

**Test** `SurvivingTaskTest#oneThatHoldsAVersionOfAnotherActorIsListed` fails in both ways without the fix. So did `#norDoesItPassThatVersionToAnotherTask`, after a first fix.
