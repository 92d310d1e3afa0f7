# KN5. A restore finishes no task that had begun

**Open.**

**Found by** A reading of the project's own records.

**Showed** A restore finishes no task that had begun, in any region, so a confirmed debit can stand without its credit until someone mends it by hand.

**Takes** any restore. **Evidence** reading.

**Left to try** None thought safe.

**Test** `HalfRestoredTest#aTaskThatHadMadeItsFirstUpdateMakesItsSecond` is marked as expected to fail.
