# M120. Repeats of keys with large results got no verdict in another region

**Showed** Sixty keyed updates with results of 500 KB were confirmed in one region, and repeated together through another. There up to 22 receipts said *invalid*, and those keys stayed *in doubt*. It needed no fault, and nothing was applied twice.

**Found by** a tester, on real processes.

**Cause** A copy ends a batch by the results that its view foresees. The view objected to the repeats, so it foresaw none. Past 8 MiB of verdicts in a batch the sequencer answered *in doubt*, and the copy kept that as the key's outcome.

**First fix** A batch holds at most 16 keyed updates for which the view has no result, so such repeats get their results, up to 512 KiB each.
At first each ended its batch. That made their verdicts so late that `AccessTest` failed. And where a batch is still too full, the sequencer says *confirmed*, with the true version, and leaves out only the result.

**Test** `LargeRepeatsTest#repeatsToWhichTheViewObjectsGetTheirResults` and `#repeatsThatReturnFarMoreThanTheViewForesawAreConfirmed`.

**What that left** If the view foresaw small results or none, and the first ones passed 8 MiB in one batch, the last repeats were confirmed without a result in that region.
The case is `#repeatsThatReturnFarMoreThanTheViewForesawGetTheirResults`. One fix was tried and undone: a batch of at most 16 keys, whatever the view foresees. The marked case passed, though not with results of 700 KB.
But in the simulator a backlog of 8,000 keyed updates then took 15 s to drain, and not 1.4 s, and `UpdateOrderTest#theOrderHoldsThroughPowerCuts` failed. Most of that is the simulator's delay for each batch that is ordered beside the loop.
Two others were weighed, and not built. The sequencer could stop within a batch, but both ends resolve and resend only whole ones.
Or the copy could ask again, but the key may have expired by then, and would be called lost, as in [L20](L20-an-applied-key-was-called-lost.md).

**Fix** The sequencer does stop within a batch, once its verdicts pass 1 MiB, and the rest is a batch of its own. A copy takes verdicts up to any position, and sends only what follows them.
The copy's forecast, the limit of 16 keys and the rejection of updates that followed large results are all gone.

**Cost** Each split packs the batch's 64 KiB again. No stored record has changed its form.


**Attacked again** A task repeated 40 keys with results of 500 KB through another region. Where the view objected to them, it got every result. In the open case, up to four futures failed for want of a result, and the task refunded those applied updates and was confirmed, where before this fix it stayed in doubt. That is [E160](E160-a-task-refunded-an-applied-update.md).
**Attacked on real processes** Forty keys with results of 500 KB were repeated together through a region that was cut off, and then both nodes were killed. In the one run, all receipts and all further repeats had the first version and result, and nothing was applied twice. The open case was not tried.

**Attacked once more** On real processes, a region that was cut off repeated 40 keys for which its view foresaw one character, and whose true results had 500 KB. After the cut, all had their first result and version. A backlog of 6,000 keyed updates of one actor drained within 0.7 s of the healing, and each was applied once.
