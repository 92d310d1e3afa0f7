# E2104. A dropped field's mark was taken for a newer field

**Fixed.**

**Found by** A test of recent fixes from outside.

**Showed** After going back to a build that had never had the field, every actor refused updates.

**Cause** The fix of U2001 writes a mark for each dropped field. Such a build knew neither the field nor its drop.

**Fix** A build discards the marks of fields that it does not have.

**Test** `EarlierBuildTest#aBuildThatNeverHadTheFieldTakesItsMarkForNothing`.
