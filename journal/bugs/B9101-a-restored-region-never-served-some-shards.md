# B9101. A restored region never served a third of its shards

**Open.** The calls were refused, and no answer was wrong.

**Showed** In one of 2,000 fresh seeds of backups, whose restore was begun twice, an actor could not be read for the minute that the seed waited: `./tern sim --seed 85045727656 --kind backups`, on `61cc2b6a`.

**Cause** Traced only in part. One host of virginia refused calls as not the owner, though its neighbour and the other regions sent them to it. It answered no question about marks either, so the other regions confirmed nothing in those shards.
It and its coordinator both named assignment 1. So two different assignments may bear that number, one from before the restore.

**Fix** None yet.

**Test** None but that seed.
