# O41. A dead letter of a type that the build lacked crashed its shard

**Showed** In the simulator, since [K47](K47-an-unknown-type-blocks-a-leave.md)'s fix. An actor had a dead letter, and its region went back to a build without its type. Its shard failed as it opened,
and a leave never ended. A leave to an heir that lacked the type never ended either.

**Cause** Such actors are now loaded, and the index of dead letters asked the catalog for the type's name.

**Fix** They are left out of the index until an owner has the type, as they were before.

**Test** `UnknownTypeLeaveTest.aDeadLetterGoesAlong` and `BannedLettersTest.aLetterThatIsReleasedUnderABuildWithoutItsSenderWaitsForOneThatHasIt` fail without the fix.

**Cost** None.

**Attacked** By reading only, which found nothing.

**Found by** A reviewer who was trying to break the fix of [K47](K47-an-unknown-type-blocks-a-leave.md).
