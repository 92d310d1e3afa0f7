# O8. A restore left a sequencer's unsaved verdicts in the outbox, and a later leave crashed the shard for ever

**Partly fixed.**

**Showed** The shard failed 1,071 times in five minutes, and its region never left.

**Cause** `CopyReplicator.adopt` deleted a page whose state had never been saved, and then stored it. Nothing tracked it, so it outlived the actor.

**Fix** The page is stored first, and then judged.

**Test** `LateBequestTest.aRegionThatWasGivenABusySequencerByARestoreCanLeaveThroughARestart`, the first case. It failed without the fix.

**Cost** None. A shard that an earlier build has already left with such a page beside a pointer is not healed. To heal it, `OwnershipRecord` would delete a page that it finds beside a pointer, and resume nothing. That has not been tried.

**Attacked** By reading only. Nothing was found.

**Found by** The reviewers of `675720e5`.
