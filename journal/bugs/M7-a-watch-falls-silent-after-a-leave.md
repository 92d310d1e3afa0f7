# M7. A watch in a region that has left falls silent

**Shows** The region's nodes run on. Five minutes after an update elsewhere, the watcher has had no value, no `staleMs` and no error.

**Cause** The watch's query is refused because the region has left, and that is taken for a passing refusal.

**Fix** Not tried yet. End the watch on that refusal, and name the heir.

**Test** `ExceptionsAtCopiesTest#aWatchInARegionThatHasLeftDoesNotFallSilent` is expected to fail.
