# KN24. A tentative update is rejected as lost after a power cut, or a restart of its store

**Open.**

**Found by** A reading of the project's own records.

**Showed** An answered tentative update is lost, and then rejected, if its host and neighbour die together, an epoch is skipped, no neighbour held it, or the store has a cold start under running hosts (R5.d broke in runs 11, 13, 14 and the last).

**Takes** several faults; one in a region of one node with a slow store. **Evidence** real.

**Left to try** None named. Run 13's cause was mended (K440); run 14's was not traced.

**Test** `./tern promises restarts` (now and then).
