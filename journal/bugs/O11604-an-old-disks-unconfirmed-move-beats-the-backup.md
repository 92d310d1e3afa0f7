# O11604. An old disk's unconfirmed move beats any number of later updates

**Open.**

**Found by** a test of the operator's tools from outside.

**Showed** A store's leader logged some handovers while its followers were cut off, and was killed. Those moves never happened. Each actor then confirmed 10 updates, and was backed up. A restore of that backup with the old disk took 4 of 60 actors back by those 10 versions, and exited with 0. It showed in three runs of five.

**Cause** `BackedUpState.isLaterThan` compares `BY_MOVES` first, and the tail's `MOVING` row has a generation that was never committed. `RestoreDecision.latest` believes it too. So there is no bound on what is lost, however old the disk is.

**Left to try** No fix was tried. As for O11603, order the two sources before their generations and versions, and ignore the sightings of the older one. The shard's epoch could do that within one site and cold start, but a stopped backup does not record it, and a tail may hold fences that raise it. So record each group's Raft term in every backup. A fix that only changes the comparison of versions leaves this bug. Until then, leave out the disk of a node that has been down or cut off since before the last backup.

**Test** `./tern bugs O11604` is expected to fail. The cut must fall inside a move, so a run that loses nothing says that it could not tell.
