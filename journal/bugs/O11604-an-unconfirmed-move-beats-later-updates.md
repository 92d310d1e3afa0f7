# O11604. An old disk's unconfirmed move beats any number of later updates

**Partly fixed.**

**Showed** A store's leader logs some handovers while its followers are cut off, and is killed. The moves never happen. The actors confirm more, and are backed up. A restore of that backup with the old disk takes them back from version 55 to 45, and exits with 0.

**Cause** As for [O11603](O11603-an-unconfirmed-tail-beats-the-last-backup.md), a deposed leader's tail counts as history. `BackedUpState` compares moves first, and `RestoreDecision.latest` believes the tail's generation too.

**Fix** That of O11603, which drops the tail whole. What is left of that one is left of this.

**Test** `UnconfirmedTailTest` has a case with unconfirmed moves.

**Found by** A test of the changed restores from outside.
