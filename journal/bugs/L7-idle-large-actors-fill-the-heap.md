# L7. Idle actors of just over 4 MiB take twice the memory that is counted

**Showed** Actors of 4.2 MB are written one after another. A node with 1 GiB of heap dies after 133, while it counts 468 MiB.

**Cause** The shelf gives each large actor an array of its own. G1 gives an array of 2 MiB or more whole regions of 4 MiB.

**Fix** The shelf counts a cell of 256 KiB or more with the part of its regions that no other such cell can use: 1.5 MB count as 2 MiB, and 4.2 MB as 8.

**Test** `IdleActorArenaTest.aLargerItemIsCountedWithThePartOfItsRegionsThatNoOtherCanUse`. The older test, that a cell counts at most a sixteenth more than its item, asserted the bug for large items, and now ends at 240 KiB. The new one fails without the fix.
The first case, rerun: the node stored all 200 actors, and lived.

**Cost** Fewer large actors stay in memory. The size of a region is that of the recommended JVM options.

**Attacked** By reading only, and nothing was found. The older test is as strict as before up to 240 KiB. Above that, six sizes are checked where every size was.

**Found by** The reviewers of `675720e5`.
