# O2003. `erase --backups` did not name a backup that held a result

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** A backup from after an account was closed held its last result, with the player's address, and was not named.

**Cause** The search took a deleted actor's row for empty, though its header keeps recent results.

**Fix** A deleted actor counts as held unless the backup also has the record of its erasure.

**Test** `RestoredErasuresTest#aBackupOfADeletedActorHoldsItUntilItsErasureHasEnded`.
