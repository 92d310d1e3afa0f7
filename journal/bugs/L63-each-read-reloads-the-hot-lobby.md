# L63. Each read of the hot lobby saved and loaded it, and its hosts shed millions of calls

It came with the fix of [U19](U19-a-query-changed-the-state.md).

**Showed** `lobby.toml` at 0.5 missed rules 7 to 10 in three runs of three, with 376 to 534 windows of 690, where `054621e7` had missed 10 to 14. Hosts shed 5 to 10 million calls, and 18 to 21 million updates were refused.

**Cause** A query of a tentative view that is not proved only to read has the view encoded before it, and decoded after it. The lobby's `read` was not proved, because it spins on the clock, asks a helper class for padding, and copies into an array.
So each region's busiest loop handled a megabyte twice, a thousand times a second. In a profile of two regions at that rate, that was about 40% of the loop's samples.

**Fix** `QueryProof` now knows `System.nanoTime`, `Thread.onSpinWait`, `System.arraycopy` into an array of the query's own, and static methods of the same package that take only primitives (`Helpers`).
Such a method could reach the state only through a static field, as any other actor's code already could. The workload and its actors are unchanged.

**Test** `BenchMultiTest`, and `QueryProofTest` for what must stay unproved.

**Cost** A query that is still not proved costs as much as before, so a large actor that is often read [must keep to what is proved](../../docs/actors.md#three-kinds-of-method).
If an actor shares part of its state with a static field, and a query's helper changes it there, later answers can show that change. An owner does not save it.
