# D112. A sorted map or set that was declared as a plain one stopped sorting once it was loaded

**Showed** A `TreeMap` of offers lay in a `Map<String, Map<Integer, String>>`. After offers of 50, 30 and 10, the cheapest was confirmed as 50.

**Found by** a tester, on real processes.

**Cause** A collection comes back as its declared type says. The compiler checks only a field's own initializer.

**Fix** An update is rejected if it leaves a sorted set or map, an `EnumSet` or an `EnumMap` where the declared type is not sorted. A final field keeps its collection, so it may hold one. So may an argument or a result, and a value that loading sorts again ([D121](D121-records-that-loading-makes-again-were-rejected.md)).

**Still open** A wrapped `EnumSet` or `EnumMap`, and a `LinkedHashMap` in order of access, are saved and lose their way of ordering. So is one sorted value in the rare case of D121. No fix was tried.
The JDK does not say what a wrapper holds, or how such a map orders. A save could probe a clone of each map, and the compiler could refuse the constructor of three arguments.

**Test** `StoredAsItIsTest#whatWouldStopSortingItselfIsNotSaved`. `RemadeByLoadingTest#aWrappedEnumSet*` and `#soDoesAMapInOrderOfAccess` are expected to fail.

**Cost** Such an update is rejected even if nothing depends on the order. Copy the value into a `LinkedHashSet` or `LinkedHashMap`.

**Attacked on real processes** A `TreeMap`, a wrapped one, a `ConcurrentSkipListMap` and an `EnumSet` were rejected. Two attacks succeeded, each twice.
A wrapped `EnumSet` or `EnumMap`, and a `LinkedHashMap` in access order, are still saved, and then give results in another order.
And a record whose constructor copies its `Set` into a `TreeSet` was right before, since it sorts again at each load. After the upgrade from `5699c756`, every update of an actor that holds one was rejected. Its value stayed readable. That is D121.
