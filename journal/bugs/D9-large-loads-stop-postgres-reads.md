# D9. On PostgreSQL, a burst of large loads stops a loop's loads for minutes

**Showed** Behind a link of 50 MB/s, 500 idle actors of 1 MB are each called once. In the next 140 s, only 7 of 140 calls of new players are served, while
`/readyz` says `ready`. Then it recovers.

**Cause** One statement holds up to 257 reads, whatever they weigh. They time out together, and are all asked for again, though their callers have gone.

**Fix** A round brings all its values of up to 16 KiB, and larger ones until it has 2 MiB. The rest are put off, in order, and share their later rounds with new reads. They do not time out while rounds go on,
and the next round waits until the loop has taken the last.

**Test** `PostgresStoreIT.aSmallReadDoesNotWaitForAllTheLargeOnesBeforeIt`. Without the fix the small read comes last of 101.
The first case, rerun: 16 of 20 new players were served in the 20 s after the burst, and then all.

**Cost** Each statement of reads also sums their lengths, and a burst of large loads takes more round trips. We measured neither.

**Attacked** By reading only. A read that is put off is made again whole, and checks its epoch and sequence in the statement that brings its value, so it cannot be stale.

**Found by** The reviewers of `675720e5`.
