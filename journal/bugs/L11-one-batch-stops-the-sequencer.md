# L11. One costly batch made each host of the sequencer lose its shards, for ever

**Showed** After a partition, 480 updates of an actor of 7.5 MiB were all to be rejected. A minute later the last had no verdict, and the home region's shards were still moving from host to host.

**Cause** With under 512 updates waiting, a batch was ordered on the loop, whole, whatever it cost. The host was replaced before it had saved, and the copy sent the same batch to the next.
Keyed batches, batches after a stop, and the second ordering of all that was unsaved also ran on the loop.

**Fix** There is one way to order: a `OffloadedOrdering`, which reads the clock after each update. One that begins on the loop carries on beside it after 2 ms, from the update that it had reached.
An undo runs again all that is unsaved, so with over 50 ms of work unsaved a stint does not begin on the loop at all. `orderAgain` is gone: at a handover, an unknown method or a state
that is too large, the unsaved batches go back to their inboxes, as after a stop. So a turn holds at most a few milliseconds, one update and its undo.

**Test** `CostlyOrderingTest#aBatchThatTakesSecondsCostsItsHostNoShard`, with keys and without. Before the fix none of its 400 updates got a verdict. With real processes, the first case had all 480 rejected within 17 s of healing, no shard moved, and none of 941 other calls failed.

**Cost** A reading of the clock for each update. What was unsaved when a handover cut a stint short is ordered again by the next owner. A batch is still saved whole, so `latest` reads of that actor wait for a long one, and may be refused.

**Attacked** By reading only: a stop, an unknown method, a state that is too large and a handover in the middle of a stint. Nothing was found.

**Found by** The reviewers of `675720e5`.
