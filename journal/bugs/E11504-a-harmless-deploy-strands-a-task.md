# E11504. Harmless deploys stranded sleeping tasks

**Partly fixed.** One edit is left, and two more in loops and helpers.

**Found by** A test of the changed tasks from outside.

**Showed** Five edits left tasks stuck whose work had ended. A helper came to wrap its work, a captured address changed, a captured record gained an interface, a value was moved out of the work, and the last piece was mended as another was added.

**Cause** The mark of the work differed, in its values or in its site.

**Fix** A wrapper matches the one lambda that it captures. The values of a [lone piece](../work-marks.md#lone-pieces) may differ, which frees the address and the record there. Code may move into a lone piece or out of it, since the mark has a hash of the operations on both sides.

**Left** Each of these looks like a mistake that gives work another's result, so the task stays stuck until the old build is back.

- Any other edit that both drops values and adds some looks like other work in the same place.
- A mended last piece with a new one after it looks like work that was put in before it.
- In a loop or a helper, the address and the record look like another item.

**Test** `WorkAcrossBuildsTest` has the wrapper in both directions, the moved value, and the mended last piece as a marked case.
