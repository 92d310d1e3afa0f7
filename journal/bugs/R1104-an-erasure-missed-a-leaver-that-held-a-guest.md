# R1104. An erasure passed over a region that had left, and whose machines ran on

**Fixed.**

**Found by** A trial of the fix of [R902](R902-a-leave-destroyed-the-only-standby.md) from outside.

**Showed** A region was promoted onto one that was leaving, whose machines therefore stayed. `tern erase` exited with 0, and the leaver's own store still held the actor.

**Cause** An erasure does not ask a region that has left, since its disks are meant to be destroyed.

**Fix** The guest's nodes name that store as left to do, so the command exits with 3 until the guest has left too.

**Test** `SiteDutiesTest#anErasureWaitsForMachinesThatOutliveTheirRegion`.
