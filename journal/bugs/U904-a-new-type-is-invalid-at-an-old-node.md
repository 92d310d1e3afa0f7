# U904. While a new type was rolled out, watches ended, and confirmed updates were told `invalid`

**Fixed.**

**Found by** a test of deploys from outside.

**Showed** A shard moved to a node that lacked the type. 12 of 34 receipts and keyed repeats of confirmed updates were `invalid`, and 12 watches ended for good.

**Cause** A host refused an unknown method, but called an unknown type invalid.

**Fix** It refuses both. To go by the recorded schema would keep `invalid` for a jar that was never deployed, but a region that is cut off has not heard of the new build.
So a Java client that calls such a jar now gets `Refused`, with the same advice. An old node's own HTTP port still answers 404 to a name that it does not know.

**Test** `LackingBuildTest#theRepeatAndTheReceiptOfAConfirmedUpdateAreRefusedWhereItsTypeIsLacking`.
