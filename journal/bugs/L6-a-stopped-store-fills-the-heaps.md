# L6. A stopped store fills the heaps of every region

**Showed** One region's disk is full, and two others send its actors 17 MB of updates a second. With heaps of 512 MiB, its node dies within 40 s, and the others
each hold 250 MiB. All the updates were confirmed after a restart.

**Cause** A sequencer grants 30 MiB of credit for each actor and region, and no budget of the host counts its inboxes. A copy keeps what it has sent in memory
until the verdict.

**Fix** A host's inboxes share a budget, an eighth of its memory and at least 32 MiB (`InboxBudget`). A queue may grow into half of it, and the rest is for sequencers that hold under 512 KiB. What finds no room is dropped, and its copy sends it again.
While its host is past the budget for queued updates, a copy drops a batch from memory as it sends it.
A sibling: an actor whose load was stuck counted as in memory, so calls and batches piled up behind it. While the store is in trouble it no longer does.

**Test** `HostMemoryTest.updatesThatWaitForAStoppedStoreStayInTheirJournalsAndAreAllConfirmedLater` and `callsOfAnActorWhoseLoadIsStuckAreNotHeldUntilTheStoreReturns`. Both fail without the fix.
The first case, rerun: no node died in 70 s of a full disk. Virginia held 38 MiB and the others at most 23, and all 111,596 updates were confirmed within 10 s of the disk having room. That was before the rule for the second half took its last form.

**Cost** A dropped batch comes again after 0.8 to 3.2 s, with all that followed it, so a backlog that outruns its sequencer on a small host may drain more slowly. We did not measure that. `tern_host_queued_bytes` now includes the inboxes.

**Attacked** Queues that wait for something other than the store could fill the whole budget, and stop all other sequencers: [L40](L40-waiting-queues-stop-all-shared-actors.md).
Before that was mended, 300 fresh seeds passed with the budget for inboxes cut to 600 bytes and that for copies to none, so that batches were dropped and spilled at every chance.

**Found by** The reviewers of `675720e5`.
