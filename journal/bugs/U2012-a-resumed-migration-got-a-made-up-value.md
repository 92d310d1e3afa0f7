# U2012. A resumed migration was given a made-up value

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** An actor had missed `level` to `tier`. A later method took both, and was given `tier`'s initial value in place of null.

**Cause** A field that a state lacks is read with the value that it was added with, even if it should have been computed.

**Fix** An old field that was itself computed gets no such value.

**Test** `EarlierBuildTest#aResumedMigrationIsGivenNoValueThatWasNeverComputed`.
