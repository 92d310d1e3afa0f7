# S161. A host that was away for a second confirmed old reads from a late standby

**Showed** A host was paused for 1.3 s, and its successor confirmed an update. The database went back to before the takeover. The host woke, and confirmed a read that lacked the update.
After a longer pause, three sleepers of five answered each other, and did the same.

**Found by** A reader of the fix of [S132](S132-a-host-that-slept-read-an-old-database.md), and its developer. The simulator showed both.

**Cause** A host asked its witnesses again only when its clock said that it had been away, which took longer than to be replaced. And those whom it asked need not have been the successor's witnesses.

**Fix** No clock decides it now. Beside a database, every fence check is followed by a question to the shard's witnesses, and counts only once most have answered. [S131](S131-witnesses-that-share-no-node.md) makes those share a node with any successor's. S132's code is gone.

**Test** `WitnessSetTest`: `aHostThatWasAwayOnlyLongEnoughToBeReplacedConfirmsNoOldRead` and both cases of `threeSleepersOfFive…` failed before.

**Cost** **With PostgreSQL, each confirmed read waits for one more round trip within the region,** though for no disk. In the simulator a lone read takes 2.7 ms in place of 1.9. Its cost under load was not measured. It also waits while most witnesses are silent.

**Attacked** On real processes, a host that slept through a takeover and a late failover confirmed no old read, and the region stopped. Two of five confirmed nothing while three were paused. But the fix brought a new bug: if the scan that opens a shard fails once, its retry waits in the lane for witnesses whose answers cannot reach it yet, and the host refuses everything from then on. It took only a sound failover, or connections that had been ended earlier, and the loss of a node. That is [S163](S163-a-failed-scan-wedged-a-host.md), which is mended.
