# E70. A query could have records kept

**Showed** Found in attacking the last fix of [E31](E31-an-outage-makes-an-update-look-young.md), in the simulator. Ten queries with a named id and a floor each left a durable record at their actor. By reading, a player who may only read could send any number.

**Cause** A host took every such floor for a task's postmark. A player's is cleared at the door, but not that of a query.

**Fix** A query has no postmark, whatever its floor.

**Test** `HoardingTest#aQueryThatBearsAPostmarkHasNothingKept` failed before, for both kinds of actor.

**Cost** None.

**Attacked** By reading only, which found nothing.

**Found by** A reviewer who was trying to break the fix of [E31](E31-an-outage-makes-an-update-look-young.md).
