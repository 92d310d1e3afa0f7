# U2006. An old host's adapter lost a new field from a result

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** A task of the new build read a sword with 0 runes for 5, and paid by that.

**Cause** An unknown field stays with the object that it was read for. An adapter throws that object away, and makes another when it writes.

**Fix** When a state has newer fields within an adapted value, the value is written once on trial. If any of them is missing from that, the actor refuses calls until its node is upgraded.

**Test** `EarlierBuildTest#aStateIsRefusedIfAnAdapterWouldLoseANewField`.
