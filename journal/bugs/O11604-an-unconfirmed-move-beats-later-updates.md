# O11604. An old disk's unconfirmed move beats any number of later updates

**Open.**

**Shows** A store's leader logs some handovers while its followers are cut off, and is killed. The moves never happen. The actors confirm more, and are backed up. A restore of that backup with the old disk takes them back from version 55 to 45, and exits with 0.

**Cause** As for [O11603](O11603-an-unconfirmed-tail-beats-the-last-backup.md), a deposed leader's tail counts as history. `BackedUpState` compares moves first, and `RestoreDecision.latest` believes the tail's generation too.

**What is left** All of it, and nothing was tried. A fix of O11603 must drop the tail's moves as well as its versions. The same precaution holds until then.

**Test** `./tern bugs O11604` is expected to fail. The cut must fall inside a move, so a run that loses nothing says that it could not tell. `UnconfirmedTailTest` has the same cause with updates.

**Found by** A test of the changed restores from outside.
