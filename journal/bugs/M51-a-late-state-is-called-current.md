# M51. A stand-in called a state current that had been seconds on its way

**Showed** With the store away, the link from the sequencer's region was cut for 6 s. On healing, a view lacked an update of 4 s before, and had no `staleMs`.

**Cause** A [stand-in](M11-no-store-no-cold-copies.md) dated the sequencer's state from its arrival, and a connection delivers what a cut has held up. By the code, it would also have taken an answer that was meant for an earlier stand-in.

**Fix** The answer repeats the question's epoch and time. The state is dated from then, and an answer to a question that this stand-in did not ask is dropped.

**Test** `StandInTest#aStateThatWasLongOnItsWayIsNotCalledCurrent`. It failed before, and passes. No test shows the answer to an earlier stand-in.

**Cost** About nine bytes in each of the two messages (wire 4). Over a round trip of more than 0.4 s, such views say at times that they are a second old.

**Attacked** By reading only, which found nothing.

**Found by** A reviewer who was trying to break a neighbouring fix.
