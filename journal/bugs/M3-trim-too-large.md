# M3. After a long partition, one save deleted too many batches, and the shard failed in every epoch

**Partly fixed.**

**Showed** 100,000 updates of an actor with a key of 1,000 bytes, each a batch of its own, and a store that stalled as they drained. The shard failed 21 times, through a restart of all nodes.

**Cause** A copy deletes the batches of all the verdicts that it takes in one commit. The sequencer bounds the verdicts that a region has yet to take by their weight, which left out those deletions.

**Fix** Each batch weighs on its page of verdicts as much as a key. That also bounds the pages that a stint writes, and that the sequencer deletes for one acknowledgement.
Several acknowledgements could still meet in one commit, so one that finds the batch full is dropped, and comes again. The deletions for a region that is gone wait for the next batch likewise.

**Test** `OversizedTrimTest`, the case that first showed it. It failed before, and passes now. `LateAcknowledgementTest` shows the dropped acknowledgement. In `LostRegionsVerdictsTest` 40 backlogs of a lost region overflowed one commit.

**Cost** A backlog of many small batches drains in more, smaller pushes. Pages that an earlier build has stored keep their old weights, so a shard that is failing in this way already is not healed.

**Left** The deletions at the end of a handover do not look whether the batch is full. It takes backlogs of over 58 MiB in all, whose handovers end in one commit of one shard.
The shard then fails, and is loaded again. If the batch overflowed just as it was being sealed, nothing used to catch that, and the loop would seal no more commits for its store group. `LostRegionsVerdictsTest#aCommitThatOverflowsAsItIsSealedFailsOnlyItsShard` fails without that guard. No case shows the pages of an earlier build.

**Found by** The reviewers of `675720e5`.

**Test of what is left** `LostRegionsVerdictsTest#norDoTheirHandovers` is marked as expected to fail. A region leaves with 40 backlogs of 2 MB, and its node is paused for 1.5 s while its heir takes them. Without the pause it passes.

**Its marked case** `LostRegionsVerdictsTest.norDoTheirHandovers` now passes, and is no longer marked. Handovers take their turns on the link, so in that timing they no longer end together. Nothing bounds that commit, and what is left has no marked case.
