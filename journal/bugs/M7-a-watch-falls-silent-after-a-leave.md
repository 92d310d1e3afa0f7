# M7. A watch in a region that had left fell silent

**Showed** The region's nodes ran on. Five minutes after an update elsewhere, the watcher had had no value, no `staleMs` and no error.

**Cause** The watch's query was refused because the region had left, and that was taken for a passing refusal.

**Fix** That refusal ends the watch, at the host and at the caller, and names the heir.

**Test** `ExceptionsAtCopiesTest#aWatchInARegionThatHasLeftDoesNotFallSilent`. It failed before, and passes. In the seeds, a watcher who is told so resumes elsewhere.

**Cost** Such a watch no longer goes on by itself if the region joins again.

**Attacked** By reading only, which found nothing. The seeds excuse a watch's end only once its region has left, and the watcher must still catch up elsewhere.

**Found by** The reviewers of `675720e5`.
