# KN27. After a partition the first verdict waits 0.6 to 1.2 s for each million queued updates

**Open.**

**Found by** A reading of the project's own records.

**Showed** After a partition the first verdict waits 0.6 to 1.2 s for each million queued updates, and after a failover in a drain of socket players tentative calls are refused until the whole backlog has run (promises 4 and 5).

**Takes** one fault; several. **Evidence** real.

**Left to try** None known. Both waits are for the view to run the backlog, so [flow control](../link-flow.md) changes neither. A successor could journal an update without running it, but its tentative answer would then have no result, which the API promises.

**Test** `CostlyJournalTest#aSuccessorTakesUpdatesBeforeItHasRunItsJournal` is marked as expected to fail, and shows the refusal. The wait for the first verdict is a speed of real machines, and has no case.
