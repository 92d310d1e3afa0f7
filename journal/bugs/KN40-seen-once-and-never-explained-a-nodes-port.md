# KN40. Seen once and never explained: a node's port stayed closed for 90 s in `HeapIT`

**Open.**

**Found by** A reading of the project's own records.

**Showed** Seen once and never explained: a node's port stayed closed for 90 s in `HeapIT`; a region got no new coordinator after a loop died; a lobby run hit its limit of 400 s, with a hang not ruled out; a drain ran at 0.35 MB/s in place of 1.2; a node took 22 s to stop; a backlog test ended with 4,113 waiting.

**Takes** unknown. **Evidence** real, sim.

**Left to try** None named.

**Test** None.
