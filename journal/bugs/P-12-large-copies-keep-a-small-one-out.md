# P-12. In a cut-off region, a few large copies have a small one's updates refused

Fixed in part. The scenario that showed it still does.

It was a cost of the fix of [M4](M4-many-copies-fill-the-heap.md), before which the node would have gone on until its heap was full.

**Showed** In the scenario `large` of [the check of the promises](../../audit/promises/check/README.md), 40 boards of a cut-off region grew to about 1 MB each. An update of one number to a small, busy
board was then refused: "this host has no memory for more that awaits a sequencer". None of the large updates was. Nothing is lost, and reads are served. It broke promise 5 (R5.a).
In [the run that was recorded](../../audit/promises/RESULTS.md#run-5-8843670c), 51 of 797 such calls were refused.

**Cause** `CopyMemory.refusalToGrow` asked only whether all the *other* copies hold over three quarters of the budget. That is soonest true for the copy that holds least. Copies that are being called do not fall dormant.

**Fix** A copy that holds over 256 KiB, and whose sequencer is not keeping up, stops once the budget is five eighths full, its own bytes included. Light copies go on to three quarters, as before.
A copy whose neighbours hold less than an eighth is exempt, so that the largest actor still fits on the smallest host. A first attempt, which only lowered the heavy copies' bound on the *others*, let the heaviest grow on.

**Test** `HeavyNeighboursTest`. Eight copies take 100 kB each in turn. Before, 174 of 300 small updates of a ninth were refused, and now none is.

**Left** In [run 6 of the check of the promises](../../audit/promises/RESULTS.md#run-6-588ff4e5), which has the fix, `large` had 66 of 729 such calls refused, with the same reason, at all three nodes.
Large updates were now refused too. A few small calls were still refused up to 5 s after the cut had healed. Why the fix falls short was not traced. There is no marked case; `./tern promises large` shows it.

**Cost** In a cut, heavy copies are refused sooner. A host can still fill: with light copies, with heavy ones that reads bring in, or, if it is tiny, with one copy near the largest size. Light copies are then refused as before.

**Attacked** By reading only, which found nothing.
