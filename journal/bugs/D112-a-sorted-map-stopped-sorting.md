# D112. A sorted map or set that was declared as a plain one stopped sorting once it was loaded

**Showed** A `TreeMap` of offers lay in a `Map<String, Map<Integer, String>>`. After offers of 50, 30 and 10, the cheapest was confirmed as 50.

**Found by** a tester, on real processes.

**Cause** A collection comes back as its declared type says. The compiler checks only a field's own initializer.

**Fix** An update is rejected if it leaves a sorted set or map, an `EnumSet` or an `EnumMap` where the declared type is not sorted. A final field keeps its collection, so it may hold one. So may an argument or a result.

**Test** `StoredAsItIsTest#whatWouldStopSortingItselfIsNotSaved`.

**Cost** Such an update is rejected even if nothing depends on the order. Copy the value into a `LinkedHashSet` or `LinkedHashMap`.
