# D112. A sorted map or set that was declared as a plain one stopped sorting once it was loaded

**Showed** A `TreeMap` of offers lay in a `Map<String, Map<Integer, String>>`. After offers of 50, 30 and 10, the cheapest was confirmed as 50.

**Found by** a tester, on real processes.

**Cause** A collection comes back as its declared type says. The compiler checks only a field's own initializer.

**Fix** An update is rejected if it leaves a sorted set or map, an `EnumSet` or an `EnumMap` where the declared type is not sorted. A final field keeps its collection, so it may hold one. So may an argument or a result, and a value that loading sorts again ([D121](D121-records-that-loading-makes-again-were-rejected.md)).

The same goes for a wrapped `EnumSet` or `EnumMap`, a `LinkedHashMap` in order of access, and a subclass or reversed view of a `LinkedHashMap` or `LinkedHashSet` (`Upkeep`). The first fix missed those.
The JDK does not say what a wrapper of `Collections` holds, but hands that to a stream that serializes it. Nor does it say how a map orders, so a save reads its first key and sees whether that moves.
A library's own wrapper is seen through only if it says that it is sorted.

**Test** `StoredAsItIsTest#whatWouldStopSortingItselfIsNotSaved` and `RemadeByLoadingTest#whatItDoesNotIsRejected`. `#aPlainValueIsSavedBehindAWrapperToo` guards the other side.
Two cases of `UnprovedPurityTest` saved a map in order of access. They now hold it in a record that makes it again.

**Cost** Such an update is rejected even if nothing depends on the order. Copy the value into a `LinkedHashSet` or `LinkedHashMap`.
A save looks up one key of each map, or clones it if it has fewer than two, and opens a stream for each wrapper. That was not measured.

**Attacked on real processes** A `TreeMap`, a wrapped one, a `ConcurrentSkipListMap` and an `EnumSet` were rejected. Two attacks succeeded, each twice.
A wrapped `EnumSet` or `EnumMap`, and a `LinkedHashMap` in access order, were still saved, and then gave results in another order. That has been mended since.
And a record whose constructor copies its `Set` into a `TreeSet` was right before, since it sorts again at each load. After the upgrade from `5699c756`, every update of an actor that holds one was rejected. Its value stayed readable. That is D121.

**Attacked again** On real processes, 28 plain sets and maps were stored in both kinds of actor: wrapped, doubly wrapped, empty, immutable, and views of keys. All were saved, and were the same after the node was killed. Six that were reversed, sorted or in order of access were rejected, wrapped or not.

**Checked by another** By reading. The two cases of `UnprovedPurityTest` needed the change, since the update that prepared them is now rejected. They are as strict: the map is still in order of access, the answers demanded are the same, and only `KnownFields` keeps `look` from being proved.
`#norThatOfATentativeView` is unchanged, and does not look at the verdict of its first update, which should now be a rejection too.
