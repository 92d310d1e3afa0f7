# L1. After a failover, a copy with a second of work in its journal never loaded, and took its region down

**Fixed.** E2 is the same bug.

**Showed** A cut-off region took 150,000 updates of 50 µs, or 1,500 of 5 ms, and their host was killed once. Minutes after healing most had no verdict,
and most calls to the region's other actors failed.

**Cause** Loading ran every update of a page of 2 MiB in one turn. The loop stood still until it had lost its shards, and each heir did the same.

**Fix** Loading runs no update. The journal is sent at once, and the first view is built like any other, by a `Rebase` in slices (see [L2](L2-rebase-holds-the-loop.md)).
Calls wait for it for up to a second, and are then refused with that reason until it is whole. The `confirmed` view does not wait.
The calls that a copy has held are served in slices too.

**Test** `LongBacklogTest#aLongJournalIsConfirmedAfterItsHostCrashed` and `CostlyJournalTest#aSuccessorShows*`. Both failed before.
With real processes, all 150,138 updates were now confirmed within 10 s and no other call failed. In the case of E2, all 60 reads were served, and the slowest bystander took 25 ms.

**Cost** After a failover the actor's tentative view and updates are refused for as long as its journal takes to run. No design can skip that work.

**Attacked** By reading, and with successors that cannot load the prefix or run the journal, which found [M32](M32-view-skips-what-its-host-cannot-run.md).
The calls that waited for a load still ran in one turn if the copy was current, so that nothing else held them. 250 updates of 1 ms then held the loop for 287 ms.
More than 16 such calls are now served in slices, and it is held for 25 ms (`CostlyJournalTest#andSoDoesABurstAtAColdCopy`).

**Found by** The reviewers of `675720e5`.
