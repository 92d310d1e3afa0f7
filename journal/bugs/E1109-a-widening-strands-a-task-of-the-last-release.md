# E1109. A widening stranded the tasks that the last release left unfinished

**Fixed,** in part by refusing. The value of a dropped field is gone, so no build can come to the logged hash, and a node refuses a first build on such disks that drops a field of a parameter.
One that reorders fields or the keys of an `EnumMap`, or widens more than a few of many fields, has the task listed until that is put back, as in [E1107](E1107-reordered-constants-strand-a-task.md).

**Found by** a test of recent fixes from outside.

**Showed** A task was under way when `77c1a9ed` was stopped, and the jar for the new release widened a number in its arguments. It stayed half done.

**Cause** A step of disk format 6 has only a hash of the calls' bytes.

**Fix** `EarlierFingerprints` writes the arguments again with one field narrower, then two, and so on, until they give that hash, or it has hashed 8 MiB.
It also leaves out the marks of dropped fields, which that format lacks, and which would else strand a task whose types had not changed at all.

**Test** `TaskAcrossBuildsTest#soIsOneThatDiskFormat6LoggedAfterAWidening` and `#unlessItWouldPassOtherValues`. `#butAfterADropItIsListedAndEndsUnderItsOwnBuild` shows what `UpgradeCheckTest#besideOldTasksItMayDropNoFieldOfAParameter` prevents.
