# O11205. A whole restore gave tentative updates other random numbers and keys

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** Players were shown loot and a minted key tentatively as a backup was cut. The restored cluster confirmed other loot and other keys.

**Cause** Each draw takes in [the cluster's secret](K41-a-player-searches-for-good-draws.md). A new cluster kept the one that it had drawn. That cost little while a restore dropped tentative updates, and a whole one runs them again.

**Fix** A new cluster takes the backup's secret as its restore begins.

**Cost** A cluster shares its secret with all that are restored from it, rehearsals too. Whoever holds the backup had it already.

**Test** `RestoredDrawsTest`.
