# E905. A large auction house cannot trade: a change of 100 bytes counts as over 1 MiB

**Open.** No fix has been tried.

**Found by** A test of a studio's own code from outside. The cause is from reading.

**Class** other promise (a sound trade is rejected, at every try).

**Promise** docs/trades.md, "A part may change 1 MiB of its actor's stored state", and its own example of an auction house as the first actor.

**Takes** plain use. A house of 40,000 listings (under 3 MiB of the 8 allowed), whose part moves one listing from a map to a list.

**Expected** confirmed. **Got** `rejected`, "a part of a trade may change 1048576 bytes of its actor", for listings 1, 2, 3 and 4,000; 20,000 and 39,999 pass.

**Cause** `core/effects/ActorTrades.java` measures the change by `Delta.between`. After a removal among records of one size, `core/state/Delta.java` keeps matching the field headers "in step", one record off, and never has the 256 unmatched bytes that would make it look elsewhere. So the delta holds every later record. By reading, such actors' saves and pushes are as large.

**Test** `./tern bugs E905` is expected to fail.
