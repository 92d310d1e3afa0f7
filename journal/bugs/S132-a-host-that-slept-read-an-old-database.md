# S132. A host that had been paused confirmed old reads from a late standby

**Showed** A host of an only region was paused, and its successor confirmed an update. The database went back to before the takeover. The host woke, and confirmed a read that lacked the update.

**Found by** A developer, while mending [S130](S130-a-lone-node-spoke-for-the-database.md), in the simulator.

**Cause** A shard asked its witnesses only as it opened, and a read checks only the fence. In the old database, the host's epoch was still the latest.

**Fix** Beside a database, a host that finds that it was paused, or without its lease or its store, asks its witnesses anew for each shard, then and on its return. It refuses calls until most have answered.
[S131](S131-witnesses-that-share-no-node.md) has what is left.

**Test** `DatabaseGoesBackTest.aHostThatSleptThroughItsSuccessorsUpdateConfirmsNoOldRead` failed before.

**Cost** Calls are refused for a round trip within the region, and a sync, after such an absence.
