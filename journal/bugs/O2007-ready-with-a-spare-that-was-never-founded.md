# O2007. A region was shown as ready, and could not be promoted, if one node of its spare was down when that was chosen

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** Standbys were turned on while frankfurt-3 was down. Oregon, whose spare was frankfurt, confirmed marked updates and was destroyed. `tern promote` failed, since the spare did not answer.

**Cause** A guest store is founded only with all its founders. Only the standby counted towards *ready*, but a promotion needed the spare too.

**Fix** A spare counts only once every group of it has answered, which the topology records. Until then it is sent no entry, and no promotion asks it.
To wait for the spare before saying *ready* would have left the region with no protection for as long as that node was down.

**Test** `SuccessionTest#aSpareWhoseGuestStoreHasNeverRunIsNotNeeded`.
