# D163. A sorted map in a final field of a library's class stopped sorting

**Showed** A library's class took a `TreeMap` in its constructor. The update was confirmed, and after a load the cheapest offer was given wrongly.

**Found by** a tester, on real processes.

**Cause** [D112](D112-a-sorted-map-stopped-sorting.md)'s check skips final fields, whose class the compiler has checked. It cannot for one that is inherited, or has no source.

**Fix** Those are checked like any other field.

**Test** The `Book` case of `RemadeByLoadingTest#whatItDoesNotIsRejected`, an inherited field, fails without the fix.

**Cost** Such an update is rejected.

**Attacked on real processes** The first script passed. Final maps that do keep their class were still accepted, and gave the right first key after a rejected update: an inherited `SortedMap`, and a library's `TreeMap` and `HashMap` that are made in their initializers.
