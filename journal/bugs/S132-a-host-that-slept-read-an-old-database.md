# S132. A host that had been paused confirmed old reads from a late standby

**Showed** A host of an only region was paused, and its successor confirmed an update. The database went back to before the takeover. The host woke, and confirmed a read that lacked the update.

**Found by** A developer, while mending [S130](S130-a-lone-node-spoke-for-the-database.md), in the simulator.

**Cause** A shard asked its witnesses only as it opened, and a read checks only the fence. In the old database, the host's epoch was still the latest.

**Fix** Beside a database, a host that finds that it was paused, or without its lease or its store, asks its witnesses anew for each shard, then and on its return. It refuses calls until most have answered.
That missed a short absence. The fix of [S161](S161-a-read-did-not-ask-the-witnesses.md) has taken its place.

**Test** `DatabaseGoesBackTest.aHostThatSleptThroughItsSuccessorsUpdateConfirmsNoOldRead` failed before.

**Cost** That of S161.
