# E11503, E11502 and E11508. A captured value that changed stranded a task

**Partly fixed.** Helpers and loops are left.

**Found by** A test of the changed tasks from outside.

**Showed** Tasks took gold, slept and were stuck, though their work had long ended. It had captured text made from a `Map.of` before a kill (E11503), something computed from a setting that then changed (E11502), or a list that earlier work had sorted (E11508).

**Cause** A replay compared values even where no other piece could have been meant.

**Fix** The values of a [lone piece](../work-marks.md#lone-pieces) may differ.

**Cost** A byte for each site in a step. A lone piece hears its logged result even if it would now ask about something else, as under disk format 8.

**Left** Work in a helper or a loop, or in a task that gives its context to another class, is still stuck on such a value. It looks just like the first turn of a loop whose order has changed, which would hear another's result.
To tell them apart takes the calls of the whole program, and the weaver sees one class at a time.

**Test** `WorkAcrossBuildsTest` has lone pieces, seven ways for a piece's code to come again, and the helper as a marked case.
