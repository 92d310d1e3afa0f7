# M14. A copy showed an older prefix than before, or a long outdated one, and called it current

P-4 and P-5 are the same bug.

**Showed** (a) After a stall of its store and the death of its host, a region's view went from version 7 back to 2, with no `staleMs`. (b) Just after a partition or a restart, views that were 15 to 30 s behind had none either.
(c) A failover inside a partition started the count again.

**Cause** A stored subscription and a live link were taken as proof that nothing had been missed.

**Fix** A subscription's number is a ticket of its shard, so it tells when the copy last heard from its sequencer on request. `MissedPushes` has the tickets of the moments at which pushes may have been missed:
the start of the epoch, the end of an outage, and a push that was dropped because its copy could not be loaded. A load that took 1.5 s counts too.
A copy whose number is older is in doubt. It counts `staleMs` from when it was last known to be current, and when it is next used it subscribes under a new number.
The doubt ends when the push that bears that number is shown. After a failover, calls wait for that as for a cold copy, so views do not go back while links are healthy.
A tentative view that has yet to be rebased keeps the staleness that the copy had. No message or stored form has changed.

**Test** `StoreAwayTest#aSuccessorDoesNot*`, `#copiesDoNotClaim*`, `#aTentativeViewSays*` and `#aCopyThatCouldNotBeLoaded*`. All failed before. Only the check of the promises shows (c).
`WarmCopyTest#aViewThatCannotRead*` asked for at most 10 s of a view that had lacked an update for just over 10 s, which is an understatement. It now asks for at least 10 s, and at most the time since the partition began.
`./tern promises links store`, run twice, now held "views do not go back" in 105,644 reads, and the truth of `staleMs` in 3,665.

**Cost** After a shard has moved, the first call to each of its copies waits a round trip to the sequencer, and each side saves a header. We did not measure that under load.
After an outage nothing waits, but the first answers carry a `staleMs`, which for a quiet actor may be far too large: it counts from the copy's last save.

**Attacked** By reading, and with `StoreAwayTest#aFailoverInside*` for (c), which passed. It was not run without the fix. Another run of `./tern promises store links` held both lines again.
The two runs above each had one update that lost its place. Their records show K18: it was lost with its host, and the load repeated its key, on a timer of its own, before the successor was asked about its receipt.
No repeat fell in that gap in the recorded run before the fix, or in this one. The fix holds back calls and not such questions, so by reading it does not widen the gap.

**Found by** The reviewers of `675720e5`.
