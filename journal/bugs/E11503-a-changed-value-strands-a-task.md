# E11503, E11502 and E11508. A captured value that changed stranded a task

**Partly fixed.** A value that also differs from piece to piece is left.

**Found by** A test of the changed tasks from outside.

**Showed** Tasks took gold, slept and were stuck, though their work had long ended. It had captured text made from a `Map.of` before a kill (E11503), something computed from a setting that then changed (E11502), or a list that earlier work had sorted (E11508).

**Cause** A replay compared values even where no other piece could have been meant.

**Fix** The values of a [lone piece](../work-marks.md#lone-pieces) may differ. So may those of a helper that is called once, in whatever class, and [what all the pieces of a loop share](../work-marks.md#steady-values).

**Cost** Up to five bytes for each site in a step, and four for each steady value. A node reads the class files of each task as it starts. A lone piece hears its logged result even if it would now ask about something else, as under disk format 8.

**Left** A task is still stuck on such a text if it is made anew for each turn of a loop, or for each of several calls of one helper. That looks just like a loop whose order has changed, which would hear another's result.
So it is on a changed collection or record that a loop shares, and if the task gives its context to a constructor or to a method that may be overridden.

**Test** `WorkAcrossBuildsTest` has lone pieces, seven ways for a piece's code to come again, shared values, helpers, and the text of each turn as a marked case.
