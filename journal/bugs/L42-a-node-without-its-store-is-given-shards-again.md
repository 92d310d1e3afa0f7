# L42. A node that had started without its store was given shards again and again

**Showed** Found in attacking the fix of [G4](G4-a-node-without-its-store-keeps-shards.md), in the simulator. Each time that the node's bench ended, after 10 s and at last every 320 s, up to 43 of 300 updates failed.
A node that lost its store while it ran caused no such failures.

**Cause** Once its shards were taken, the node asked the store nothing more, and so said that it was well. One that ran still has its unanswered commits.

**Fix** A host that loses a shard which it could not fence stays stalled until the store answers an empty commit of its own (`FenceFailureLatch`).

**Test** `StuckShardsTest.suchANodeIsGivenNoShardsAgainUntilItReachesItsStore`, which failed before the fix. It was not tried with real processes.

**Cost** Such a host sends up to five empty commits a second.

**Attacked** By reading only. The empty commit is the one with which `StallDetector` already probes the stores.

**Found by** A reviewer who was trying to break the fix of [G4](G4-a-node-without-its-store-keeps-shards.md).
