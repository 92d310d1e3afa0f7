# W60. After a task of a shared actor, its caller was shown an older view

**Partly fixed.** A view of another shared actor, which the task has updated, can still lack that update for as long as its push takes.

**Showed** A keyed task updated its own multi-instance actor in the sequencer's region, and was confirmed at version 3. The same client's `confirmed` view then showed version 2.

**Cause** Only updates and queries raised the version that a client or a socket remembers.

**Fix** A task's answer raises it too, in `Caller` and in the TypeScript client.

**Test** `MonotonicReadTest.andForWhatATaskHasTold` failed before. So does the TypeScript client's "and the version that a task told".

**Cost** Such a query may wait for its copy. A task tells only the version of its own actor, so a view of another actor that it updated may still be behind.

**Attacked** By reading, nothing was found. The TypeScript case was added, and seen to fail without its line.

**Found by** A reviewer who had not written the code, in [a second look](../second-look.md).

**Left** The task's answer would have to carry the version of every shared actor that it or its nested tasks updated, and its stored outcome too, for a repeat. Each client would have to note them. That was not built.
The `latest` view has the update. `MonotonicReadTest#andForWhatATaskHasDoneToAnotherActor` is expected to fail.
