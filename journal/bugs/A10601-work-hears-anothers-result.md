# A10601. One piece of blocking work was told another's result

**Partly fixed.** Some shapes are left.

**Found by** A test of tasks and outside services, from outside.

**Showed** A purchase screens, charges and grants. Ten waited for the card service when a deploy dropped the screening. The charge was told the screening's result, and all ten were granted unpaid. A restart was enough where the order of work came from a hash set.

**Cause** The log knew work only by its position.

**Fix** Each step [says what its work was](../work-marks.md). A run that asks for other work diverges, and its task is listed with both places.

**Cost** About 50 bytes for a step's first piece and 15 for each further one of a loop, and the hashing of captured values on the loop. Work in a loop or a helper that captures a changing value [may now get stuck](E11503-a-changed-value-strands-a-task.md).

**Left**

- Unrelated work that a build puts in the very place of the old passes for a mended body. No measure of likeness tells them apart: this bug's own pieces differ in one word, as a mended address does.
- Pieces that differ only in an object that is no result or argument go by order. To read every object's fields would strand each task whose work holds a client with a counter or a random id.
- So do pieces that differ only behind a wrapper of a collection, or in the [unread part of a large value](E11505-a-captured-table-is-read-on-the-loop.md).
- Work that disk format 8 or older logged goes by order too.

**Test** `WorkMarksTest` draws tasks, edits and faults. `WorkAcrossBuildsTest` has the values, and the shapes that are left as marked cases.
