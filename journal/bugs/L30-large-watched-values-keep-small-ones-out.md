# L30. One client's large watched values ended everybody else's watches

**Showed** Suspected on reading the fix of [X6](X6-large-watches-fill-the-heap.md), and then shown in the simulator. Once 60 watches of 1 MiB had overdrawn a host's budget, or 20 a gateway's, a watch whose value grew by one byte was ended, and a new one of ten bytes was refused.

**Cause** Whoever came next paid for an overdrawn budget, and not whoever had filled it.

**Fix** `LargeValues` ends the largest value for the sake of one of under half its size, at a host and at a gateway. Values of over 4 KiB do not count against letting a new watch in.

**Test** `GreedyWatchesTest.largeValuesGiveWayToSmallOnesAtAHostAndAtACaller`, which failed at both before the fix.

**Cost** In a full budget, an honest large watch may be ended for a small one. Values of about one size still go by who came first.

**Attacked** By reading only, and nothing was found.

**Found by** A reviewer who was trying to break the fix of [X6](X6-large-watches-fill-the-heap.md).
