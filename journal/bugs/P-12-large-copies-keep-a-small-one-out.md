# P-12. In a cut-off region, a few large copies have a small one's updates refused

Open. It is a cost of the fix of [M4](M4-many-copies-fill-the-heap.md), before which the node would have gone on until its heap was full.

**Showed** In the scenario `large` of [the check of the promises](../../audit/promises/check/README.md), 40 boards of a cut-off region grew to about 1 MB each. An update of one number to a small, busy
board was then refused: "this host has no memory for more that awaits a sequencer". None of the large updates was. Nothing is lost, and reads are served. It breaks promise 5 (R5.a).
In [the run that was recorded](../../audit/promises/RESULTS.md#run-5-8843670c), 51 of 797 such calls were refused.

**Cause** `CopyMemory.refusalToGrow` asks whether all the *other* copies hold over three quarters of the budget. That is soonest true for the copy that holds least. Copies that are being called do not fall dormant.

**Fix** Not tried. Some update must be refused once memory is full, but it should be one of a copy that holds more than its share, as with a client's connections. Stop those earlier, and keep the rest of the budget for the others.

**Test** `HeavyNeighboursTest` is expected to fail. Eight copies take 100 kB each in turn, and 174 of 300 small updates of a ninth are refused.
