# C4003. Some ordered views arrive in another order

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** `enumMap.keySet()`, and an unmodifiable view of an `EnumSet`, an `EnumMap` or a reversed set, arrive sorted by their bytes. A copy in a `LinkedHashSet` or `LinkedHashMap` keeps its order.

**Cause** Whatever does not say that it has an order is sorted, since `Set.of` runs in another order in each JVM and a task must make the same calls on any node. These views do not say so. An unmodifiable one has the same class and characteristics as a view of `Set.of`.

**Fix** What is sent keeps its order if `Upkeep` knows it for such a view. That already sees through the wrappers of `Collections`, for states. A task's digest ignores the order within sets and maps,
and for a log of disk format 6 `EarlierFingerprints` also tries each type of set or map sorted. These were not built:

| option | why not |
| --- | --- |
| Keep every order but that of `HashSet`, `HashMap` and `Set.of` | Their key sets and wrappers would then differ from node to node. |
| Tell a view by whether it throws at `contains(null)` | That is a guess, and wrong for libraries' hashed sets. |
| Sort no result | Results of `Set.of` would then differ from node to node, and arguments would stay wrong. |

**Test** `StallStateTest#soDoesOneOfAReversedSet`, which was expected to fail, `SentOrderTest` and `TaskAcrossBuildsTest#soIsOneThatSendsAViewOfAnEnumMap`.
