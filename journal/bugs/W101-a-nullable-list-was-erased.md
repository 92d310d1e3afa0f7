# W101. An old caller's letter erased a new `@Nullable` list

The guard that this page describes, and its tests, are gone. A parameter [can no longer gain a field](../missing-values.md).

**Showed** A build added `@Nullable List<String> runes` to `Sword`. An old Java client's sword was passed on by a letter, or by a task. Both were confirmed, and the receiver's runes became null.
The same client was rejected by an actor whose runes were all null.

**Found by** A tester, on real processes.

**Cause** The guard of [K11](K11-old-caller-erased-a-component.md) took an absent collection to be read as empty. One that is `@Nullable` is read as null.

**Fix** `OmittedFields` counts null as the unset value of whatever is `@Nullable`.

**Test** `OmittedFieldsTest.whatMayBeNullIsUnsetIfItIsNullAndNotIfItIsEmpty` failed before, for a list, a set, a map and an `Optional`. The tester's script now passes.

**Cost** None.

**Attacked on real processes** The first case passes. A JSON caller's `@Nullable` set and map were kept too, through one letter, two letters and a task.
An empty `@Nullable` list or array was kept from direct calls and from a task's, but a letter erased it to null: see [W100](W100-a-json-caller-erased-an-optional-component.md).
