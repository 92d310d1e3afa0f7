# M902. A run of sound updates crashed its shard

**Fixed.**

**Found by** A test of multi-instance actors from outside.

**Showed** One method took 60 ms at two actors, and a third got runs that mixed it with another. Its shard failed 14 times in 6 s, with a `NoSuchElementException`. Its timer never fired,
and in a region of one node with a slow store, 12 of 21 answered updates were rejected as lost.

**Cause** `HeldCalls.serve` put the rest of a run back and asked for another slice. The slice that was under way then served that rest, and the next one took the first call of an empty queue.

**Fix** A slice that finds nothing held ends. We also tried to have a slice stop at each call that `SlowCalls` would delay. Under a flood of slow calls that confirmed 158 of a bystander's 600 updates, against 430 before, so it was dropped.

**Test** `SlowCallsTest#aRunThatEndsInAMethodWhichIsSlowElsewhereCostsNoShard`.
