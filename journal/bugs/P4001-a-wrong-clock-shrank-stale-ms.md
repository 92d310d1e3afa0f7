# P4001. A wrong clock shrank `staleMs`

**Fixed.**

**Found by** A check of clients' records against the promises.

**Showed** One clock of three was five minutes behind, and outvoted. After a failover in a cut, its node called copies 1 ms stale that had lacked an update for 20 s.

**Cause** When a copy was last current was saved by one node's own clock, and read by another's.

**Fix** Both use the region's clock. Where that is wrong too, as [with one node](E60-a-clock-that-stays-wrong.md), so is the age.

**Cost** None.

**Test** `StalenessTest#aSuccessorSaysHowStaleItsCopyIsThoughTheEarlierHostsClockWasWrong` fails without the fix.
