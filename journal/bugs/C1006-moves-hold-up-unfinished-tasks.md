# C1006. Moves of an actor held up its unfinished tasks for minutes

**Fixed.**

**Found by** a test of the clients from outside.

**Showed** An actor with 500 tasks that waited for a cut moved 60 times. 75 s after the heal none had ended.

**Cause** Each arrival queued every task anew, and an entry of an earlier stay used up one of the 80 runs that a shard starts in a second.

**Fix** Only a task that is run counts.

**Test** `RoamingTasksTest`.
