# O63. A power cut just after an accepted loss left a group waiting for good

**Showed** By reading, and then in a test. `tern accept-loss` gave up the entries after a damaged one, and the group went on. The power failed within a second.
Every member then said that the survivor "is of another history than" itself, and `tern accept-loss` does not end that wait.

**Cause** The fix of [O42](O42-a-disk-of-a-later-term-takes-the-group-back.md) overlooked what was given up only while a member's log ended before the loss. Its note of a committed entry is written once a second, so it can be older than its log.

**Fix** An entry that was committed before an accepted loss binds no later log (`History.wouldUndo`).

**Test** `EmptiedMajorityGapsTest.aPowerCutJustAfterAnAcceptedLossNeedsNoOperator` and `ReplicaHistoryTest.norDoesItWhileTheNoteOfItOutlivesTheLoss` fail without the fix, and pass with it.

**Cost** None.

**Attacked** By reading: the note is overlooked only across an accepted loss, and the lineages are still compared there. So two histories since the same loss are told apart as before, except where a lineage is unknown and the note is under a second behind. Nothing was mended.

**Found by** A reviewer who was trying to break the fix of [O42](O42-a-disk-of-a-later-term-takes-the-group-back.md).
