# T11. A test looked for a file to damage while a snapshot was being written

**Showed** `DiskFaultsIT.aFlippedBitOnEachOfTwoReplicasAndAnEmptyThirdDiskLoseNothing` failed once in CI, before its first fault: a file in `snapshots/temp` vanished while the test listed it.

**Cause** The test was wrong. Its nodes are meant to run, and it slept 3 s for the snapshots that its writes had made due. On busy cores one took longer.
To overlook the vanished file would have been weaker, since the test might then damage a snapshot that is about to be replaced.

**Fix** The test waits until every replica has applied every entry and has exactly one finished snapshot, and that has not changed for the same 3 s. Every case of the class does so.
The log of a running node, whose spare files come and go, is now listed by name alone. The load, the faults and the assertions are as they were.
The module's other walks are of stopped nodes, or of what has been set aside.

**Test** That class. The failure itself did not come again.

**Cost** None to the system. A node that stalls for the whole 3 s just before it begins a snapshot would still be taken to be at rest.

**Attacked** By reading, the test is as strict. It waits at least the 3 s that it did, and its writes, faults and assertions are unchanged.

**Found by** A developer, from a failed run of the tests.
