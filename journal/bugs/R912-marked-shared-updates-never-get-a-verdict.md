# R912. After `tern standby off`, a pending update of a marked multi-instance class was applied but never got its verdict

**Fixed.**

**Found by** A test of standbys from outside.

**Showed** A cut-off region accepted a tentative update, standbys were turned off, and the cut healed. `tern get` showed it applied, but its receipt was refused for good, and the region could not leave.

**Cause** The sequencer held every push of a marked class until a standby was ready. The check that refuses new marked updates refused questions about receipts too.

**Fix** Where no standby is to come, the order is told at once. That is so once they are turned off, and in a region that all others have left. Such an update is then as safe as those that were confirmed before it.
Only new calls are refused. To reject the pending ones instead would not do, since some are already ordered.

In a cluster that mixes stores, a region on PostgreSQL never has a standby. A marked update whose sequencer is there got no verdict while standbys were on.
To confirm it would break its mark, so the sequencer now rejects it.

**Test** `MarkedClassTest#soDoesOneWhoseSequencerIsInADatabase` and `MarkedClassTest#anUpdateThatWasAcceptedBeforeStandbysWereTurnedOffGetsItsVerdict`.
