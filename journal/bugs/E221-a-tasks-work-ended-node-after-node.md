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

**Test** `FullHeapTest#workThatHasPassedACollectionIsStillStoppedBeforeTheHeapIsFull` is for the third fix. `HeapIT#greedyBlockingWorkFailsAndCostsNoNode` lost its nodes without the second fix, and `UnattendedTaskTest#oneWhoseWorkEndsItsNodeLeavesTimeForARestartAndIsSoonListed` fails without the first.

**Cost** Work that keeps over half of the free heap is stopped, even under a lock, as the JVM's own error could stop it. So is long work that makes as much garbage while something else takes that half.
A task whose host ends during its work goes on 15 to 30 s later, unless its caller retries.
