# O2004. A region whose lease has run out cannot be backed up while it runs

**Partly fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** Two regions of three were destroyed, and the third had a lease. `tern backup --region` said only that it did not answer.

**Cause** Without its lease, a host counts no answer of its store, so no shard serves. A backup needs commits to hold the letters.

**Fix** The command now names the way that works: stop the nodes, and use `tern backup --stopped`. That loses nothing, since the region confirms nothing any more.
Letting a backup's commits pass the lease was not built. They share batches with calls, which would be confirmed with them.

**Test** `SitesTest#aBackupOfARegionWithoutItsLeaseNamesTheWayThatWorks`. `#aRegionWithoutItsLeaseIsBackedUp` is expected to fail.
