# E11501. An upgrade stranded each task that retried or polled

**Fixed.**

**Found by** a test of the changed tasks from outside.

**Showed** A task began under disk format 8, took gold and tried its work. After the upgrade it tried once more and slept. At its next waking it was stuck, and no build could free it.

**Cause** A replay looked for a piece's number in the next step that had any [marks](../work-marks.md). An attempt that the old format logged has none, so it took the number of its twin in a later step.

**Fix** `AskedWork` offers only the numbers of the step that the replay has reached.

**Cost** None.

**Test** `OldTasksIT` upgrades an old log, lets its task try again, and replays both.
