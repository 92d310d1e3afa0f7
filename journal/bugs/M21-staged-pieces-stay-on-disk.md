# M21. The pieces of a staged state stay on disk after a crash

**Shows** An hour after the crash they are still there. That is up to 8 MiB a shard, and may be of an actor that has been deleted.

**Cause** Only the end of a staging deletes them.

**Fix** Not tried yet. Delete them in the first batch of the shard's next epoch.

**Test** `ExceptionsAtCopiesTest#thePiecesOfAStateThatWasBeingStagedAreDeletedAfterACrash` is expected to fail.
