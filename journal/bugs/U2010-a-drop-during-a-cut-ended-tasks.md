# U2010. A drop during a cut ended tasks half done

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** A build dropped a field of a parameter while a region was cut off. When the cut healed, that region rejected the waiting calls and letters for good.

**Cause** A host went by the topology to tell a dropped field from a lacking one, and the calls came before the topology.

**Fix** The mark of [U2001](U2001-a-dropped-field-came-back.md) says so in the argument itself.

**Test** `EarlierBuildTest#norIsItMadeUpInAnArgumentOrAResult`.
