# D9. On PostgreSQL, a burst of large loads stops a loop's loads for minutes

**Shows** Behind a link of 50 MB/s, 500 idle actors of 1 MB are each called once. In the next 140 s, only 7 of 140 calls of new players are served, while
`/readyz` says `ready`. Then it recovers.

**Cause** One statement holds up to 257 reads, whatever they weigh. They time out together, and are all asked for again, though their callers have gone.

**Fix** Not tried yet. Bound a round of reads by bytes, and time no read out while its connection makes progress.

**Test** `./tern bugs D9`.
