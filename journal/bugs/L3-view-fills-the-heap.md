# L3. A cut-off copy filled the heap, and then that of each node which inherited it

**Showed** With heaps of 512 MiB, a cut-off region's host died after 4,231 updates of 100 kB, and so did one heir after another.

**Cause** The view kept every batch since its last checkpoint, and checkpoints went by the count of updates, so spilling freed nothing. And the view's state had no limit, though none over 8 MiB can be confirmed.

**Fix** A `TentativeState` takes a checkpoint also when the arguments that it holds pass 1 MiB and half its state. While the view is over 8 MiB, updates are refused with that reason.
Updates that were harmless on one prefix may be huge on the next, so a rebase that passes 24 MiB is dropped, and the old view serves until the prefix grows again.
The view is charged to the host's [budget for copies](M4-many-copies-fill-the-heap.md).

**Test** `CopyMemoryTest#aViewTakesNoMore*` and `#aRebaseThatOutgrows*`. Both failed before.
With real processes no node died now: 1 GB of updates was accepted and confirmed. An actor that keeps its arguments took 102, and refused the rest.

**Cost** While the view is too large, even an update that would shrink it is refused. A successor whose journal passes 24 MiB on its prefix has no tentative view until verdicts come.

**Attacked** With views that cannot be encoded. That found [M33](M33-mended-view-still-refuses.md) and [M34](M34-unsavable-update-keeps-others-out.md).

**Found by** The reviewers of `675720e5`.
