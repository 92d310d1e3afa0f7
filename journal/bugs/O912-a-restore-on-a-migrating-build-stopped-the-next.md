# O912. A restore on a migrating build stopped the next build

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** A backup from before `level` was added was restored on the build that migrates `level`. The next build passed `tern check`, and its node exited.

**Cause** The old field was noted as added, and no build could make its value. One such failure kept all other values from being made.

**Fix** An old field is not noted as added, and such a note of an earlier release is passed over. Those actors never had the field, so the new one has its initial value.
A serving host now records each value that it can make. It marks the others, and what lacks one of those refuses calls until a mended build makes it.

**Test** `AddedFieldsTest.aBackupFromBeforeAnOldFieldDoesNotStopTheNextBuild`.
