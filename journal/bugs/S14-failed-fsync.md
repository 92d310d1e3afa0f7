# S14. Entries whose fsync had failed counted as durable a second later

**Showed** An fsync failed on every node. The replicas reopened and confirmed more, and after a power cut every log had a hole.

**Cause** After a failed fsync Linux shows the pages from its cache, but takes them for clean. Recovery read them, and trusted its own fsync to write them.

**Fix** On opening, the frames of the last segment that lie past the sync mark are written again before that fsync (`Segment.rewriteAfter`). Only that segment can have any: a failed append ends the run. The simulated disk can now fail an fsync in this way, and the seeds have an episode for it.

**Test** `FailedSyncTest` fails in 10 timings of 10 without the fix. Rerun on real processes, with a library that emulates the failure, the first case lost nothing. No real disk was made to fail.

**Cost** At each opening, one more read of the last segment, and at most one write of it: 8 MiB and its last batch.

**Attacked** By reading: a batch never spans two segments, and a crash while the same bytes are written again changes none. Nothing was found.

**Found by** The reviewers of `675720e5`.
