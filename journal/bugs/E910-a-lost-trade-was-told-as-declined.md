# E910. The caller of a task that only trades was never told `Lost`

**Fixed.**

**Found by** a test of a studio's game from outside.

**Showed** The cookbook's `buy` met a busy actor, and its caller got a plain rejection.

**Cause** A task's rejection always dropped the flag.

**Fix** A task that fails with `Lost`, and has made no other update and done no blocking work, is lost itself. Any other [submits the update anew](V1001-a-lost-update-ended-its-task.md).

**Test** `LostUpdateOfTaskTest#aTaskThatHasDoneNothingElseIsLostWithIt`.
