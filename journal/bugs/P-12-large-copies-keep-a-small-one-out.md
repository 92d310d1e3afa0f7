# P-12. In a cut-off region, a few large copies had a small one's updates refused

It was a cost of the fix of [M4](M4-many-copies-fill-the-heap.md), before which the node would have gone on until its heap was full.

**Showed** In the scenario `large` of [the check of the promises](../../tests/promises/check/README.md), 40 boards of a cut-off region grew to about 1 MB each. An update of one number to a small, busy
board was then refused: "this host has no memory for more that awaits a sequencer". None of the large updates was. Nothing is lost, and reads are served. It broke promise 5 (R5.a).
In [the run that was recorded](../promise-runs.md#run-5-8843670c), 51 of 797 such calls were refused.

**Cause** `CopyMemory.refusalToGrow` asked only whether all the *other* copies hold over three quarters of the budget. That is soonest true for the copy that holds least. Copies that are being called do not fall dormant.

**Fix** A copy that holds over 256 KiB, and whose sequencer is not keeping up, stops once the budget is five eighths full, its own bytes included. Light copies go on to three quarters, as before.
A copy whose neighbours hold less than an eighth is exempt, so that the largest actor still fits on the smallest host. A first attempt, which only lowered the heavy copies' bound on the *others*, let the heaviest grow on.

That was not enough: in [run 6](../promise-runs.md#run-6-588ff4e5), `large` had 66 of 729 such calls refused. The scenario also has one actor of the largest size, and its copy alone
weighs more than the whole budget of a small host. So light copies now have a reserve of an eighth that heavy ones cannot use, and do not fall dormant while they hold little.
Copies with no backlog are read into a reserve of a quarter, which includes that eighth.

**Test** `HeavyNeighboursTest`, whose three cases each failed before their part of the fix. `./tern promises large` then held R5.a and R38.
A second run, on a machine that was out of memory and stalled the recorder for 88 s, had calls time out and so broke R38. Only the large updates were refused for want of room.

**Cost** In a cut, heavy copies are refused sooner. Copies may hold a quarter more than their budget. A host can still fill, and then refuses: light copies once they have used their reserve,
and calls that would read a dormant copy, which all are that a failover has left with a journal.

**Attacked** The reserve, by reading only, which found nothing.

**Found by** The tester who ran the check of the promises.
