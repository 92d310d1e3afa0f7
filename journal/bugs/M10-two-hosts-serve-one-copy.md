# M10. Two hosts of one region serve the same copy

**Shows** Two of three nodes lose the third and the store, and the third takes over. For the two minutes of the test, the old host shows views that lack updates
which its region has accepted. By reading, all that it accepts meanwhile is lost. If only its heartbeats to the coordinator are lost, one such view is shown.
[The check of the promises](../../audit/promises/RESULTS.md) cannot cut single links inside a region, and has not seen this.

**Cause** To serve without the store takes a majority of the hosts, but to take over takes only the store and a wait. And a peer's report counts as being in
touch, though the coordinator may not hear this host.

**Fix** Not tried yet. Count a host's time from when it sent a heartbeat that was answered, as a lease. Give no tentative answer under an assignment that was
made without a majority.

**Test** `TwoCopiesInOneRegionTest#theHostsHeartbeatsStopReachingTheCoordinator` and `#aRegionSplitsAndItsStoreIsOnTheSmallerSide` are expected to fail.
