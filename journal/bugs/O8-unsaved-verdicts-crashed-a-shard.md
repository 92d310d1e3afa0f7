# O8. A restore left a sequencer's unsaved verdicts in the outbox, and a later leave crashed the shard for ever

**Fixed.**

**Showed** The shard failed 1,071 times in five minutes, and its region never left.

**Cause** `CopyReplicator.adopt` deleted a page whose state had never been saved, and then stored it. Nothing tracked it, so it outlived the actor.

**Fix** The page is stored first, and then judged. A shard that an earlier build left with such a page heals itself: `OwnershipRecord` deletes a page that it finds beside a pointer, and resumes nothing.

**Test** `LateBequestTest.aRegionThatWasGivenABusySequencerByARestoreCanLeaveThroughARestart`, the first case. It failed without the fix.
`#aPageThatAnEarlierBuildLeftBesideAPointerDoesNotHoldUpALeave` puts such a page in the store. Without the healing, the shard failed 1,069 times and the region never left.

**Cost** None.

**Attacked** The first part, by reading only. Nothing was found.

**Found by** The reviewers of `675720e5`.
