# E11507. An erasure denied an actor that had had only tasks

**Fixed.**

**Found by** a test of the changed tasks from outside.

**Showed** `Mailer/ana` had had no update, and its task slept with her address. `tern erase` said that there was no such actor, while the address was on disk.

**Cause** An erasure took an actor with no version for one that had never been called. A task gives it none.

**Fix** `ErasureStep.isStored` asks every region for rows of such an actor: its header, its tasks and their outcomes. The erasure then makes its mark, even if it ran only beside a copy. If a region is silent and no other has rows, the error says so.

**Cost** A name that is mistyped costs a search in every region. A multi-instance actor whose tasks and outcomes have all expired has no row, so it is still not found, though old files may have its bytes.

**Test** `ErasedTasksTest`.
