# C4003. Some ordered views arrive in another order

**Open.**

**Found by** A test of the clients from outside.

**Showed** `enumMap.keySet()`, and an unmodifiable view of an `EnumSet`, an `EnumMap` or a reversed set, arrive sorted by their bytes. A copy in a `LinkedHashSet` or `LinkedHashMap` keeps its order.

**Cause** Whatever does not say that it has an order is sorted, since `Set.of` runs in another order in each JVM and a task must make the same calls on any node. These views do not say so. An unmodifiable one has the same class and characteristics as a view of `Set.of`.

**Fix** None was built. Three were weighed.

| option | why not |
| --- | --- |
| Sort constants by their ordinals, or know `EnumMap`'s views by their class | It changes the bytes of arguments, so a task under way in the upgrade would be stuck. So would one across a reordering of constants. |
| Tell a view by whether it throws at `contains(null)` | That is a guess, and wrong for libraries' hashed sets. |
| Sort no result | Results of `Set.of` would then differ from node to node, and arguments would stay wrong. |

**Test** `StallStateTest#soDoesOneOfAReversedSet` is expected to fail.
