# O4101, O4102. A restore finished the subtask of a task that was in doubt

**Fixed.** Both came with the fix of [KN5](KN5-a-restore-finishes-no-task-that-had-begun.md), and were in no release.

**Found by** A test of that fix on real processes.

**Showed** A caller was told that his task was in doubt, found its reward missing, and ran it under a new key. The task that the first had called then went on by itself, and the reward was paid twice (O4101).
And a restore took back a buyer's debit, and finished the shop's task that his had called, so he got the goods for nothing (O4102).

**Cause** A task was judged by its own log alone. But its call is itself news from the task that made it.

**Fix** A task that another has called, or that has called one, is not finished across a restore, and is listed. Its mark says so even if a client repeats its idempotency key.

**Cost** Those tasks must be mended by hand, as before that fix.

**Test** `SurvivingTaskTest#oneThatAnotherTaskCalledIsListed`.
