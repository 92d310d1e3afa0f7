# S50. A replaced node's late acknowledgement was counted under its new number

**Showed** [S4](S4-two-nodes-at-one-address.md)'s case failed once on a busy machine: both sides confirmed, one `[1, 2]` and the other `[1, 3]`.

**Cause** The old node was syncing an entry when it heard that it had been replaced. It took a higher number and ended its run, as it should. But the sync then finished,
and its acknowledgement left with the new number. So the leader heeded it, though the guard had not admitted that number.

**Fix** A reply is sent only under the number that the replica had when the request came. All else that a run sends stops when the run ends.

**Test** `TwoNodesOneAddressTest.whatTheReplacedNodeWasStillSyncing…` delivers the news just after an entry. It failed 8 runs of 8 without the fix, and passed 8 of 8 with it.
The first failure left no log, so it is inferred that it had this cause.

**Cost** None.

**Attacked** By reading every sender. Only a salvage that was under way can still be answered under the new number, and that counts towards no majority.

**Found by** A developer, from a failed run of the tests.
