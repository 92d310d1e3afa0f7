# M21. The pieces of a staged state stayed on disk after a crash

**Showed** An hour after the crash they were still there. That is up to 8 MiB a shard, and may be of an actor that has been deleted.

**Cause** Only the end of a staging deleted them.

**Fix** A staging raises a flag that the scan which opens a shard finds, and the next epoch then deletes the pieces.

**Test** `ExceptionsAtCopiesTest#thePiecesOfAStateThatWasBeingStagedAreDeletedAfterACrash`. It failed before, and passes.

**Cost** One small write and one deletion for each staging. Pieces that an earlier release left have no flag, and stay until their shard stages again.

**Attacked** By reading only, which found nothing.

**Found by** The reviewers of `675720e5`.
