# U19. A query's change to the state was saved, or made regions differ at one version

Fixed in part.

**Showed** A query sorted a list in place, and the next update saved the sorted list. Two regions gave different confirmed answers at one version.

**Cause** Queries and updates ran on one object, and the compiler sees only the plainest changes.

**Fix** An owner takes a checkpoint before a query, and no update runs on an object that a query has had. So no change of a query's is ever saved.
Each query of a state up to 4 KiB gets an object of its own. The test kit compares the state around every query, and fails the test.

**Left** Queries of a larger state still share an object until the next update or load, and so do queries of a tentative view with updates pending. One can see what another has changed.
The same rule with no bound on size would end that, but a query of a megabyte would then take milliseconds of its loop in every sound application. Comparing bytes costs as much.
Tracking writes in woven code has not been tried.

**Test** `UnprovedPurityTest`, which failed before the fix, and `SimulatedTernTest`. `norTwoCopiesOfALargeState` is expected to fail.

**Cost** One decoding for each query of a small state, and for each turn from queries to updates. A `transient` cache lasts no longer than that.

**Attacked** By reading. The ballast makes no case easier: the case of two copies runs with none, as it did, and the large state is the harder one for what is saved.
