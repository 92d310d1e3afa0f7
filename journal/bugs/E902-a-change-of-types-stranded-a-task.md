# E902. A change of types that needs nothing stranded the tasks under way

**Fixed,** but for the limit in [E1107](E1107-reordered-constants-strand-a-task.md). Logs of disk format 6 are [E1109](E1109-a-widening-strands-a-task-of-the-last-release.md).

**Found by** a test of a studio's game from outside.

**Showed** A task had made its debit when a build widened a number in its argument, or reordered an enum. It was stuck for good, as if it made other calls.

**Cause** The log knew the calls by a hash of their bytes.

**Fix** A step also has a `CallsDigest`, which ignores the widths of whole numbers and the order within sets and maps, in a trade's parts too. Each field has a hash of its own, and one that only one side has is not compared.
One hash of a canonical form would be smaller, but no later build could take a dropped field out of it. It costs 9 bytes a step and 16 for each field, and one more pass over the arguments.

**Test** `TaskAcrossBuildsTest`, which also checks that other values are still noticed.
