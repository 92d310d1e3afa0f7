# K49. `/readyz` passed a node whose store's disks all hung

**Partly fixed.** One probe fails as an overload begins: `StoreProbeTest#noProbeFailsAsAnOverloadBegins` is expected to fail.

**Showed** Every disk of an idle region had hung for 10 s. `/readyz` answered 200, and the next update was not confirmed.

**Cause** [The check of the store](../readiness.md) wrote nothing, and so needed no disk.

**Fix** It is now a commit, under an epoch that no shard has. That changes nothing, but is answered only once it is in a majority's logs.

**Test** `ReadinessIT.aNodeIsNotReadyWhileItsStoresDisksHang`, which fails without the fix. The first case was rerun, and `/readyz` answered 503.

**Cost** Each host that is asked adds at most four tiny entries a second to each group's log. A store whose commits begin to take over 1.2 s makes a node unready until the first of them has ended, but not for `?tentative=true`.

**Attacked** 3,000 requests, 50 at a time, to a node of a store with four groups were all answered `ready`. By reading, a host has one round under way at most, however many ask, and in PostgreSQL the
commit locks a row, which must reach the disk too.

**Overload** Commits of over 1.2 s made all of a region's nodes unready for as long as they lasted. Now a store that saved the last check late has 8 s for the next (`StoreProbeTest`).
At its first late commit it cannot be told from one that hangs, so one probe still fails.

**Found by** The reviewers of `675720e5`, among the limits that its documents admitted.
