# O2005. `tern standby off` deleted the only copy of a destroyed region

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** Oregon was destroyed, and not yet promoted. `tern standby off`, which the manual prescribed for any damaged guest store, deleted its standby and its marked updates without asking.

**Cause** The command looked only at the topology.

**Fix** It drops a region's standby only if each of that region's store groups commits and is trusted. Any other keeps its own until it serves again, or has been promoted, and then drops it by itself. `--accept-data-loss` drops all.
To refuse the whole command would have kept a region whose disks are full from being relieved during a partition.

**Test** `SitesTest#aSilentRegionKeepsItsStandbyUntilItServesAgain`.
