# W60. After a task of a shared actor, its caller was shown an older view

**Partly fixed.** A view of another shared actor, which the task has updated, can still lack that update for as long as its push takes: if the task was rejected, over plain HTTP, or on a socket that is newer than the answer.

**Showed** A keyed task updated its own multi-instance actor in the sequencer's region, and was confirmed at version 3. The same client's `confirmed` view then showed version 2.

**Cause** Only updates and queries raised the version that a client or a socket remembers.

**Fix** A task's answer raises it too, in `Caller` and in the TypeScript client.

**Test** `MonotonicReadTest.andForWhatATaskHasTold` failed before. So does the TypeScript client's "and the version that a task told".

**Cost** Such a query may wait for its copy.

**Attacked** By reading, nothing was found. The TypeScript case was added, and seen to fail without its line.

**Found by** A reviewer who had not written the code, in [a second look](../second-look.md).

**Second fix** A task's confirmation, and so its stored outcome, holds the versions of up to 1,024 other shared actors that it or its nested tasks updated. A Java client or a socket notes them.
Each goes by a digest, so that no caller learns a key. It costs about 10 bytes and one hash for each.

**Left** No JSON reply has those versions, and no rejection. The `latest` view has the update. `MonotonicReadTest#andForWhatATaskHasDoneToAnotherActor` failed before the second fix, and `#evenIfTheTaskIsThenRejected` is expected to fail.
