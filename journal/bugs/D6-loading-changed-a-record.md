# D6. A record whose constructor changed its components was changed again by every load

**Showed** `salt &amp; pepper` was confirmed. Three unrelated updates later it was `salt &amp;amp;amp;amp;amp; pepper`, and saved so.

**Cause** Each save was read back, but only to see whether that throws.

**Fix** What was read back is encoded again, and the update is rejected if the bytes differ. Records with accessors of their own are now read back too.

**Test** `ChangedByLoadingTest`, which failed before the fix, and `ReadBackProofTest`.

**Cost** One more encoding for each save of an actor that is read back. An actor that already holds such a record rejects updates until its constructor is mended.

**Attacked** By reading: defensive copies, unordered sets and carried fields all encode to the same bytes again. Nothing was found.

**Found by** The reviewers of `675720e5`.
