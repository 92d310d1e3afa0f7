# W100. An old JSON caller erased a record's new optional component

The guard that this page describes, and its tests, are gone. A parameter [can no longer gain a field](../missing-values.md).

**Showed** A build added `Optional<String> rune` to `Sword`. During `tern upgrade` an HTTP caller read `{"edge":1}` through an old node, and passed it to `wield` through a new one.
That was confirmed, and the rune was gone, in all 46 such calls of one run. An old page did the same after the upgrade.

**Found by** A tester, on real processes.

**Cause** `FromJson` wrote an `Optional` or `@Nullable` field that was left out as a null. So the guard of [K11](K11-old-caller-erased-a-component.md) saw nothing missing.

**Fix** What the caller leaves out stays out of the encoded arguments, and is judged like any call of an older build. The OpenAPI description now requires every field, as the TypeScript types did already.

**Test** `JsonCallsTest.aFieldThatIsLeftOutIsNotTakenForNull` failed before. In the tester's run, repeated, all 45 such calls were rejected and no rune was lost.

**Cost** Nothing tells an old caller from a current one who leaves the field out on purpose. So his update is rejected too if its actor holds a value of that field, and he must send `null`.
Such an update also runs up to three times. The field of a class that is left out has its initial value, where it was null.

**Attacked on real processes** The first case passes. Eleven kinds of component were then left out, in records and classes, at single- and multi-instance actors. Every direct call, nested argument and task's call was rejected, and an explicit `null` was taken.
A letter was not always: it erased a component that held `false`, 0, an empty string, an empty list or a record of zeros, since `StoredValues` counted none of those.
An update that stores `orElse("none")` of the missing component replaced a value, which is what K11 leaves.

**Checked** By reading. `DescriptionsTest` now expects `note` among the required fields. It still compares the whole list, and the old list invited the call that erased.

That is mended: [W103](W103-a-letter-erased-a-false.md).
