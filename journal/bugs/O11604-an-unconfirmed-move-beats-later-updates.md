# O11604. An old disk's unconfirmed move beat any number of later updates

**Showed** A store's leader logs some handovers while its followers are cut off, and is killed. The moves never happen. The actors confirm more, and are backed up. A restore of that backup with the old disk took them back from version 55 to 45, and exited with 0.

**Cause** As for [O11603](O11603-an-unconfirmed-tail-beats-the-last-backup.md), a deposed leader's tail counted as history. `BackedUpState` compares moves first, and `RestoreDecision.latest` believed the tail's generation too.

**Fix** That of O11603, which drops the tail whole.

**Test** `UnconfirmedTailTest` has unconfirmed moves, against a backup and against a later save.

**Found by** A test of the changed restores from outside.
