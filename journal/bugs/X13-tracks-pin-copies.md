# X13. Tracks kept copies awake outside every budget, until the node ended

**Showed.** 125,000 `Track`s, each for another guild, filled a heap of 512 MiB. The node ended again after each restart.

**Cause.** A copy with an archive of verdicts stayed awake, and had a mark in the outbox, so that it could delete its pages 20 minutes later.
Real updates could do the same, more slowly.

**Fix.** Such a copy rests and is evicted like any other, and has no mark. Every two minutes a shard that has pages finds their copies in the store, and
wakes them one by one to tidy (`VerdictArchiveSweep`). A mark from an earlier build is deleted when its copy is resumed.

**Test.** `RogueTracksTest.copiesThatHaveArchivesAreEvictedStayAsleepAtARestartAndAreStillSwept`, which fails without the fix. No test opens a disk with old marks.
The first case, rerun: after 132,000 tracks no copy is awake, and the live heap is 87 MiB.

**Cost.** Expired pages stay for up to two minutes longer, where it was 30 s. A shard that has ever stored an outcome or a page makes one more scan, two minutes
after it opens. No format changes. A disk that was attacked under an earlier build needs a heap that holds its marked copies, once.

**Attacked.** A disk with an old mark, and no note of it in its shard, loses the mark and is swept, across a second restart (`OldArchiveTest`, which rewrites the commits of a simulated node; no real old disk was opened). The sweep woke dormant copies, which is [X21](X21-the-sweep-wakes-dormant-copies.md).

**Found by** The reviewers of `675720e5`.
