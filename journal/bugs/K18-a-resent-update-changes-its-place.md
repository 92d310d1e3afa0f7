# K18. An HTTP update that is lost and sent again changes its place

**Fixed,** but for the one case in which [no server can do better](#what-no-server-can-do). That is a stated limit.

**Showed** A keyed update is answered as tentative, and is lost with its host. Another update is then made. The first is sent again under its key, and is
confirmed after the second (promise 3). It was seen with real nodes once, in [run 6 of the check of the promises](../promise-runs.md#run-6-588ff4e5), where one node was killed while the store was stalled. It broke R3.c, R6.a and R9.

**Cause** Separate HTTP requests belong to no stream, and the lost update left no trace. So its repeat looks new. See [the earlier
decision](../resent-updates.md).

**Fix** This page used to say that none is possible. Its proof has the whole region lose power, and so never covered the case that was seen.
A host that answers such an update ahead of its journal now tells two other nodes, and the shard's host in each other region within reach. They keep a hash of region, actor and key in memory for 15 minutes (`UnjournaledKeys`).
Before a new epoch takes its first such update, it asks all the region's hosts, and those abroad, for theirs (`UnjournaledKeyWait`). A key that has a note and no outcome is withdrawn, just as if its receipt had been asked for.
So the sequencer rejects it as lost, or gives the verdict that it already has. A note can never make an answer wrong, and a missing one leaves things as they were.
The keys of Java clients and WebSockets are noted too, since another caller may repeat them. While one waits for the notes, the later updates of its stream wait behind it.

**Left** The repeat still takes a later place if no note reaches the successor: all that were told have restarted too, or were cut off from the host or the successor. A note from abroad also misses if that shard has moved, and a late one helps only at the sequencer ([N10](N10-a-resent-update-takes-a-later-place.md)).
So it does if the host dies between the answer and the notes, which leave in the same turn, or if a host has over 65,536 notes.

For the worst of these no fix is possible. Take two histories. In one, the host answers the update while its store and the other regions are out of reach, as promise 5 demands, and its whole region then loses power. In the other, the update is never sent.
The successor and the sequencer hold the same bytes in both, and then get the same two requests. In the second history the keyed one is new, and must be applied after the other. So it is in the first.
The other cases could still be narrowed, by waiting for a neighbour's acknowledgement. That was not built: promise 5 bounds the wait, so it would close none of them.

A caller that was answered has the receipt, though. Asking for it rejects the update as lost, a repeat is then told the same, and the order holds. That [works after a partition](M9-outcomes-expire-in-a-partition.md) too.

**Test** Six cases of `UnjournaledKeyTest` failed before, and pass. They cover each way to an early answer, a successor that has restarted, and one whose store is away. Two more guard the other side.
`#andThoughItsWholeRegionRestarts` fails without the notes abroad. `#ifTheRegionWasCutOffTooItsRepeatIsAppliedOnceAsANewCall` is the case of the proof.
`RepeatedKeyTest#anUpdateThatIsLostAndSentAgainDoesNotFollowOneThatWasSentAfterItsAnswer`, in which one Java client repeats the key of another, failed until such keys were noted. `#aKeyThatWaitsForTheNotes*` guards the order of a stream.
Two other cases there, and one of `ReceiptRecordTest`, need a lost key to be confirmed on its repeat. They now restart the region that has the note, and assert what they did before.

**Cost** Such a repeat is now rejected, where it was applied late, so its caller must use a new key. While the store is slow, each keyed update costs two small messages and one for each other region, of a new protocol in wire format 5.
After a shard has moved, its first such update waits for a round trip to the farthest region, and at most 750 ms. Notes take up to about 5 MiB on each loop.

**Attacked** Only by reading, which found no wrong answer. The `store` scenario of the check then held R3.c, R3.d and R9 on real nodes, but it had shown this bug only once in seven runs.

**Attacked on real processes** All three nodes of a region lost power, once with their disks stalled and once with them slow, after 106 keyed updates had been answered as tentative. Each key was then repeated through both regions, after a later update.
82 were rejected as lost and were absent, and 24 were confirmed in their first place. None came after the later update, and both regions gave the same verdict.

**Attacked again** The notes for keys of Java clients and WebSockets were attacked only by reading. No way was found for a stream's later update to pass one that waits for the notes, or for a note to reject a key that has a verdict.

**Checked by another** By reading. The three changed cases of `RepeatedKeyTest` and `ReceiptRecordTest` needed it, since a repeat that meets its note is now rightly rejected. They lose the note by a restart, and keep every assertion, so they are as strict; the case that was marked lost only its mark.

**Found by** The reviewers of `675720e5`, among the limits that its documents admitted.

**Since then** every keyed update is [answered ahead of its journal](../neighbour-memory.md), and outlives its host. Its notes are dropped once it is journaled. That widened the bug:
it was enough that the whole region lost power within a commit's time of the answer, while no other region was in reach, as in every cluster of one region.

**Mended again** A keyed update that belongs to no stream now waits for its journal, if no other region is in reach to keep its note and the store is not slow.
So it outlives the power cut, and keeps its place. `#withNoOtherRegionInReachItKeepsItsPlaceThroughAPowerCut` failed before, and passes.
The cost is one commit for such an HTTP update, and for the answers of that copy that follow it. Other updates wait for no disk.

**And again** It now waits for its journal also while another region is in reach, since that region may lose power too, or its link may just have failed.
That wait lasts at most 12 ms, so the answer still comes within 20 ms on slow disks. Only that update's answer waits: those of streams and queries pass it.
`#andSoItDoesIfAnotherRegionOnlySeemedInReach` and `#itsWaitForSlowDisksIsBriefAndHoldsUpNoStream` failed before, and pass.

**And a third time** Those 12 ms left the bug open on a healthy store, and one commit that had to be sent again opened it too. The update now waits for its journal for up to a second.
`#andSoItDoesIfAnotherRegionOnlySeemedInReach`, with syncs of 30 and 300 ms, and `#andThoughItsCommitHasToBeSentAgain` hold that. Such an answer takes as long as its commit.

## What no server can do

Let the host answer update A, and let all that knows of A then be erased. In a second history A is never sent. Both now get update B, and then A with the same bytes.
The cluster's state and its input are equal in both, so it does the same in both. Either it applies A after B, which is this bug, or it rejects a new update.
So it must put A's key beyond the fault's reach *before* it answers, or reject every unknown key for the 15 minutes after each power cut.
A date on the key would narrow that to keys first sent before the region came back, most of which were only refused in the outage, and are owed a retry.

Beyond a power cut's reach there is only a disk, or another region's acknowledgement, which takes longer. One case is left: the store is away, or silent for the second that the call can wait, no other region gets the note, and the region then loses power. Promise 5 demands an answer with neither.

The update used to skip the wait also on a store that had long been slow, while another region seemed in reach. That was a choice, and is gone: such an answer now takes as long as its commit, up to a second. `#evenIfItsCommitsHaveLongBeenSlow` holds that.
