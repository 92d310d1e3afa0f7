# R906. A task of a marked multi-instance class was confirmed before it would survive

**Fixed.**

**Found by** A test of standbys from outside.

**Showed** A cut-off region confirmed five such tasks that had no key. A promotion lost all their updates.

**Cause** A task with no key runs at the region's copy, and only the way to an actor's home asked whether a call was marked.

**Fix** `ShardExit.admits` now decides by itself which calls wait, and both places where a call can run ask it. Such a task costs a round trip to the standby, as one with a key always did.

**Test** `MarkedClassTest#aTaskAtACopyIsConfirmedOnlyOnceItWouldSurvive`.
