# E221. One task's blocking work ended one node after another

**Showed** On real processes, a task made an update, and then its blocking work filled the heap and caught each error. One call, never retried, ended two nodes of three within 3 s, and the region stopped.

**Found by** a review.

**Cause** The next host ran the marked task at once. Nothing measures the memory of blocking work, so no ban was made. Faults were counted in memory, so the task was never listed, and could not be dropped.

**Fix** The mark counts the runs in a row that started blocking work and were not seen to end it. A host that finds such a mark waits 15 to 30 s, which is time for a node to start again. At the third the task is stuck, and its pause grows from a few minutes to two hours.

**Test** `UnattendedTaskTest#oneWhoseWorkEndsItsNodeLeavesTimeForARestartAndIsSoonListed` fails without the fix.

**Cost** Two small writes for each stretch of blocking work. A task whose host ends or hands its shard on during such work goes on 15 to 30 s later, unless its caller retries.

**What remains** A caller's retry does not wait, and nor does the one that an HTTP node makes by itself within the call's deadline. On real processes that retry still ended a second node at once, and the region was out until they had restarted. To hold retries back would leave in doubt every task whose work meets an ordinary crash.
The shard's own runs then ended two more nodes, one at a time, while the region served. The task was listed after 90 s, and dropped. Until then it costs a node for each later run, so nodes need a supervisor.
