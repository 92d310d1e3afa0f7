# D204. `tern check` said that a build which drops a field keeps all that is stored

**Fixed.** What the count missed was [E8006](E8006-a-rollout-dropped-confirmed-values.md).

**Showed** A build dropped `level`, which most players still held unmoved. The check said "The build keeps all that is stored".

**Found by** a trial of the release, on real processes.

**Cause** It printed that of every build that a node would admit.

**Fix** It and `tern upgrade` list each field, constant and update that the build gives up, with what becomes of its data. The sentence is printed only if there is nothing to list.

**Test** `SchemaHistoryTest#whatABuildGivesUpIsNamedOnce`, and `BuildCheckTest#aBuildThatDropsAFieldIsFitButSaysSo`.

**Second fix** It, `tern upgrade` and the first node of the build [count the actors that still hold a value](../counting-drops.md), and refuse. `SchemaChangeIT#aFieldIsDroppedOnlyOnceNoActorHoldsAValue`.
