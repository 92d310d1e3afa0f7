# E221. One task's blocking work ended one node after another

**Partly fixed.** Work can still end nodes if it fills the heap unseen: on threads of its own, or between short waits, which the samples miss. `./tern bugs E221` is expected to fail. One that leaks a little each time is [E24](E24-a-static-leak-names-nobody.md).

**Showed** On real processes, a task made an update, and then its blocking work filled the heap and caught each error. One call, never retried, ended two nodes of three within 3 s, and the region stopped.

**Found by** a review.

**Cause** Nothing measured the memory of blocking work, so it was neither stopped nor banned, and the next host ran it at once.

**First fix** The mark counts the runs in a row that started blocking work and were not seen to end it. A host that finds such a mark waits 15 to 30 s. At the third the task is stuck, and its pause grows to two hours.
A caller's retry does not wait, so it still ended a second node. To hold retries back would leave in doubt every task whose work meets an ordinary crash.

**Second fix** Blocking work has [the budget of any run](../heap.md). The JVM counts no allocation for a virtual thread, so `CarrierAllocation` samples that of its carrier, at each tick and at woven checks.
Greedy work is stopped at every later check, or by force, and fails like any other. A node that ends all the same first has that method of that actor quarantined.

**A failed attempt** Once the reserve was spent, any work that caught the error, or that looped and had seen the heap fill, was stopped too. With arrays of 1 MiB between waits, a node still ended in three runs of five, and honest work could be hit. It was left out.

**Third fix** `HeapIT` lost a node on a busy machine, to work that filled the heap inside the JDK. Work that had passed one whole collection was judged again only once the reserve was spent, and steady growth often passes the first narrowly.
Now it must pass three. Of 50 such runs in a bare JVM of 256 MiB on busy cores, 24 were judged only after the reserve was spent and 4 met an `OutOfMemoryError`. With three collections, 6 and none did. The work and its watch often judge at once; while that counted as two passes, the test below failed 4 runs of 25, and since then none of 150.
The node's log does not show that this was its cause, and force still [races with such a loop](../heap.md#what-is-left). Honest work that promotes much garbage may now stall its node three times, not once.

**Fourth fix** The logs of the collector showed that force is quick, at 20 to 100 ms, and that the verdict was late. It went by the old generation, which lags by a whole young one, and it came only every 50 ms.
So it often came when the heap was full, where each small allocation of the judge waits for a whole collection. Now work that has kept half its budget is judged every 4 ms, and forced at once.
It earns a collection as soon as both generations together have grown by a budget and a quarter. If it is found greedy and then meets the JVM's error first, that counts as its stop.

These are runs that fill a set inside the JDK, four in each bare JVM of 256 MiB with 50 MiB alive, and four JVMs on four cores of a crowded machine.

| | runs that left under 32 MiB |
| --- | --- |
| before | 29 of 80, and 11 of 32 |
| the earlier collection, and one for the garbage of the last greedy run | 4 of 32 |
| those, and judging every 4 ms | 3 of 80 |
| **as kept**, with no collection for that garbage | 6 of 80, and 5 of 80 |

We first blamed that garbage, which hides the room from the next run. Collecting it gained too little to tell from noise. The earlier collection gained nothing for an actor's own runs, so they do not get it.
No other thread met an error in any of these runs, and 42 such tasks on real nodes ended none even before. So this widens the margin, and the node's death was not reproduced. Honest work that promotes much may now stall its node six times.

**Test** `FullHeapTest#workThatHasPassedACollectionIsStillStoppedBeforeTheHeapIsFull` is for the third fix, and `#norDoesALargeYoungGenerationHideWhatWorkKeeps` for the fourth's collection. The closer judging has no test. `HeapIT#greedyBlockingWorkFailsAndCostsNoNode` lost its nodes without the second fix, and `UnattendedTaskTest#oneWhoseWorkEndsItsNodeLeavesTimeForARestartAndIsSoonListed` fails without the first.

**Cost** Work that keeps over half of the free heap is stopped, even under a lock, as the JVM's own error could stop it. So is long work that makes as much garbage while something else takes that half.
A task whose host ends during its work goes on 15 to 30 s later, unless its caller retries.
