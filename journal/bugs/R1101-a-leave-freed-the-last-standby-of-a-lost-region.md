# R1101. A leave gave up the last standby of a region that was lost while its next was filled

**Fixed.**

**Found by** A trial of the fix of [R902](R902-a-leave-destroyed-the-only-standby.md) from outside.

**Showed** Oregon's standby began to leave, and oregon was destroyed just after it had chosen another. It could not be promoted. Once it was declared lost, the leave ended, and the only copy of its marked updates was deleted.

**Cause** The leave waited for the new standbys of active regions only.

**Fix** It also waits until a region that was lost with no ready standby has been restored. That such a region cannot be promoted is another matter, which [the promises](../../docs/promises.md) state.

**Test** `SiteDutiesTest#aLeaveWaitsForARegionThatIsLostInARefillUntilThatIsRestored`.
