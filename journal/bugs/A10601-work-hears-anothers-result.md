# A10601. One piece of blocking work was told another's result

**Partly fixed.** One shape cannot be mended, and some rare ones are left.

**Found by** A test of tasks and outside services, from outside.

**Showed** A purchase screens, charges and grants. Ten waited for the card service when a deploy dropped the screening. The charge was told the screening's result, and all ten were granted unpaid. A restart was enough where the order of work came from a hash set.

**Cause** The log knew work only by its position.

**Fix** Each step [says what its work was](../work-marks.md). A run that asks for other work diverges, and its task is listed with both places. A value that [can differ between pieces](../work-marks.md#steady-values) is read, also if it is a plain object or behind a wrapper.

**Cost** About 50 bytes for a step's first piece and 15 for each further one of a loop, and the hashing of captured values on the loop. Work that captures a value of its own turn of a loop, if that changes between runs, [may now get stuck](E11503-a-changed-value-strands-a-task.md).

**Left**

- Unrelated work that a build puts in the very place of the old passes for a mended body. No fix is possible while a mended body strands nothing.
  Take a build whose work posts to `"/screen"`, and a next one that has `"/charge"` there. In one history the service has moved, and the task must go on from its result. In the other it is new work, which must be done. The log and both builds have the same bytes.
  Only a name that the author gives could tell them apart. To demand that an edit keeps one of its calls was weighed: this bug's own pieces would still pass, and a renamed method would strand tasks.
- Pieces go by order if they differ only in the [unread part of a large value](E11505-a-captured-table-is-read-on-the-loop.md), in a collection that is not the JDK's plain one, three objects deep, or in a field that is not final beside one that is.
- Work that disk format 8 or older logged goes by order too.

**Test** `WorkMarksTest` draws tasks, edits and faults. `WorkAcrossBuildsTest` has the values, and the work in the same place as a marked case.
