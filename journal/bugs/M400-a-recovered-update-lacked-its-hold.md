# M400. A task's update was applied twice, after a neighbour had passed it on without its hold

**Showed** A task updated a shared actor under a key of its own. The copy's host died before its commit, and the successor took the update from a neighbour. The task's next attempt came 90 minutes later, and was applied again.

**Found by** Reading what a batch holds that a neighbour's part does not.

**Cause** The [hold](E30-an-unheard-update-strands-its-task.md) on the key was only in the lost batch. So the outcome expired after its usual term.

**Fix** No neighbour holds such an update, and its answer waits for the store. It is saved with its hold, or lost with it.

**Test** `JournalMirrorTest#aTasksUpdateUnderAKeyOfItsOwnIsNotRecoveredWithoutItsHold` failed before. It makes the calls that a task would.
