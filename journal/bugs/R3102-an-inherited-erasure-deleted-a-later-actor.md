# R3102. An inherited erasure deleted an actor that was created later

**Fixed.** No release had it.

**Found by** A test of recent fixes from outside.

**Showed** Two clusters were restored from one backup, and the first erased an actor. A namesake signed up in the second. The restore of its region deleted it.

**Cause** A fix of O3007 had a restore store every erasure that it had heeded. Versions mean nothing between sibling clusters.

**Fix** That was undone.

**Cost** Part of O3007 is open again.

**Test** `RestoredErasuresTest#andOneThatASiblingClusterCreatesAfterItsRestore` fails with that fix put back.
