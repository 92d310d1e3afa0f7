# O4202. A promoted region's leave said that its nodes could be destroyed

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** The leave ended with "its nodes and disks may be destroyed". Those were the machines of its holder, which was still serving.

**Cause** Every leave ended with the same words.

**Fix** A promoted region's leave names the holder, and says to destroy nothing.

**Cost** None.

**Test** `SiteDutiesTest#aGuestThatHasLeftDoesNotGiveAwayItsHoldersMachines`. It calls a new method, so it could not run without the fix.
