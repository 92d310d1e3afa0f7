# W60. After a task of a shared actor, its caller was shown an older view

**Fixed.**

**Showed** A keyed task updated its own multi-instance actor in the sequencer's region, and was confirmed at version 3. The same client's `confirmed` view then showed version 2.

**Cause** Only updates and queries raised the version that a client or a socket remembers.

**Fix** A task's answer raises it too, in `Caller` and in the TypeScript client.

**Test** `MonotonicReadTest.andForWhatATaskHasTold` failed before. So does the TypeScript client's "and the version that a task told".

**Cost** Such a query may wait for its copy.

**Attacked** By reading, nothing was found. The TypeScript case was added, and seen to fail without its line.

**Found by** A reviewer who had not written the code, in [a second look](../second-look.md).

**Second fix** A task's confirmation, and so its stored outcome, holds the versions of up to 1,024 other shared actors that it or its nested tasks updated. A Java client or a socket notes them.
Each goes by a digest, so that no caller learns a key. It costs about 10 bytes and one hash for each.

**Third fix** A rejection holds those versions too, and that of the task's own actor. A JSON answer has up to 256 of them as one token, `seen`, which a query or a socket's greeting gives back.
The TypeScript and C# clients give their latest to each new socket. A token bears the era in which it was made, and counts for nothing after a restore.
A map of names and versions would have been plainer, but tells a player the keys that a task used.

**Test** `MonotonicReadTest#andForWhatATaskHasDoneToAnotherActor` and `#evenIfTheTaskIsThenRejected`, `HttpServerTest#whatATaskHasSeenKeepsALaterViewFromBeingOlder`, and a case of each client.
