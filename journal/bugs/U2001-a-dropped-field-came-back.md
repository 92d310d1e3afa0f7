# U2001. A dropped field came back with its initial value

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** A player was made on a node whose build had dropped `gold`, and spent his 100 coins. On a node that was yet to be upgraded he had 100 gold again, and spent that too.

**Cause** What the dropping build makes has no such field, and a class that is read without a field keeps its initial value.

**Fix** A state, argument or result has a mark in place of each dropped field that it does not carry, as after a migration. A build that still has the field refuses that actor's calls. Going back across a drop is now refused, since it would strand those actors. Reading the field as zero was rejected, for that too is a made-up value. A mark takes four bytes in each object.

**Test** `EarlierBuildTest#aDroppedFieldDoesNotComeBackWithItsInitialValue`.
