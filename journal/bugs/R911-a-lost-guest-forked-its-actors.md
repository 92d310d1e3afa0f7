# R911. A promoted region that was lost and restored forked its actors

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** Sydney joined a cluster that had leases, and was promoted. Its holder was cut off. `tern promote HOLDER --wait-out-lease` replaced the holder, and then failed because sydney had no lease.
After `tern lose sydney` and a restore, version 2 of one actor was confirmed both at the heir and in sydney.

**Cause** The fork itself is [R901](R901-lose-left-a-promoted-region-running.md). Two mistakes led there: a region that joined got no lease, and a holder was replaced before its guests were checked.

**Fix** A region joins with the lease that the others have. It counts as a fence at once, since no host of that region has known a topology without it.
A promotion checks the holder and all its guests before it powers anything off, and gives them all up in one change of the topology.
The cost is that a guest which cannot be promoted holds its holder up until it is declared lost.

**Test** `SitesTest#aRegionThatJoinsHasALeaseIfTheOthersDo` and `#aHolderIsNotPromotedUnlessItsGuestCanBe`.
