# W103. An old caller's letter erased a false, a zero or an empty value

The guard that this page describes, and its tests, are gone. A parameter [can no longer gain a field](../missing-values.md).

**Showed** A build added `Optional<Boolean> runes` to `Sword`, and an actor stored `false`. An old caller's sword was rightly rejected, but passed on by a letter it was applied, and the `false` was gone.

**Found by** A tester who was trying to break a fix, on real processes.

**Cause** A letter is judged by what [a trial run](K11-old-caller-erased-a-component.md) takes away, and `StoredValues` counted no zero and nothing empty, even where there could have been null.

**Fix** It also counts how often each field is present, and how often that of a class is zero, since its initial value may be another.

**Test** `OlderCallTest.evenIfItsValueIsFalseZeroOrEmpty` failed before, in all five cases. The tester's script now passes.

**Cost** Such a letter is rejected. So is one that removes an object whose class has the new field, whatever that holds.

**Attacked on real processes** Letters and JSON calls left out a component that held false, 0, an empty list or empty text. It was kept in the record itself, in a field of the actor and in another record. But a false or a 0 that the update had copied into a map's value was erased, by a call too, where true and 7 were kept. That is [W160](W160-an-old-caller-erased-a-false-in-a-map.md).
