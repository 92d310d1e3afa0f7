# K49. `/readyz` passed a node whose store's disks all hung

**Showed** Every disk of an idle region had hung for 10 s. `/readyz` answered 200, and the next update was not confirmed.

**Cause** [The check of the store](../readiness.md) wrote nothing, and so needed no disk.

**Fix** It is now a commit, under an epoch that no shard has. That changes nothing, but is answered only once it is in a majority's logs.

**Test** `ReadinessIT.aNodeIsNotReadyWhileItsStoresDisksHang`, which fails without the fix. The first case was rerun, and `/readyz` answered 503.

**Cost** Each host that is asked adds at most four tiny entries a second to each group's log. A store whose fsyncs take over 1.2 s makes its nodes unready, but not for `?tentative=true`.

**Attacked** 3,000 requests, 50 at a time, to a node of a store with four groups were all answered `ready`. By reading, a host has one round under way at most, however many ask, and in PostgreSQL the
commit locks a row, which must reach the disk too. It was not tried under overload, where commits of over 1.2 s would make all of a region's nodes unready at once.

**Found by** The reviewers of `675720e5`, among the limits that its documents admitted.
