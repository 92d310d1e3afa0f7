# M120. Repeats of keys with large results got no verdict in another region

**Showed** Sixty keyed updates with results of 500 KB were confirmed in one region, and repeated together through another. There up to 22 receipts said *invalid*, and those keys stayed *in doubt*. It needed no fault, and nothing was applied twice.

**Found by** a tester, on real processes.

**Cause** A copy ends a batch by the results that its view foresees. The view objected to the repeats, so it foresaw none. Past 8 MiB of verdicts in a batch the sequencer answered *in doubt*, and the copy kept that as the key's outcome.

**Fix** A batch holds at most 16 keyed updates, so repeats get their results, up to 512 KiB each. At first only those counted for which the view had no result, which missed a view that foresaw a small one.
At first each ended its batch. That made their verdicts so late that `AccessTest` failed. And where a batch is still too full, the sequencer says *confirmed*, with the true version, and leaves out only the result.

**Test** `LargeRepeatsTest#repeatsToWhichTheViewObjectsGetTheirResults`, `#repeatsThatReturnFarMoreThanTheViewForesawGetTheirResults` and `#repeatsThatOverfillABatchAllTheSameAreConfirmed`.

**Still open** If the results of one batch pass 8 MiB all the same, because they are over 512 KiB each or because updates without a key returned far more than the view foresaw, the last repeats are confirmed without a result in that region. The region that first took the key has it.
The marked case is `#repeatsThatOverfillABatchGetTheirResults`. One result may have 8 MiB, so only a batch for each key would do, and that was tried, as said above.
Two other fixes were weighed, and not built. The sequencer could stop within a batch, but both ends resolve and resend only whole ones.
Or the copy could ask again, but the key may have expired by then, and would be called lost, as in [L20](L20-an-applied-key-was-called-lost.md).

**Cost** One more batch for every 16 updates with a key, and for every 16 over HTTP to which the view objects.
In the simulator, a partition's backlog of 8,000 keyed updates of one actor drained in 0.65 s, where it took 0.45 s, if it was ordered on the loop. Beside the loop, where the simulator delays every batch by tens of milliseconds, it took 15 s and not 1.4 s. Real processes were not measured. No format has changed.


**Attacked again** A task repeated 40 keys with results of 500 KB through another region. Where the view objected to them, it got every result. In the open case, up to four futures failed for want of a result, and the task refunded those applied updates and was confirmed, where before this fix it stayed in doubt. That is [E160](E160-a-task-refunded-an-applied-update.md).
**Attacked on real processes** Forty keys with results of 500 KB were repeated together through a region that was cut off, and then both nodes were killed. In the one run, all receipts and all further repeats had the first version and result, and nothing was applied twice. A view that foresees small results was not tried.

**Attacked once more** On real processes, a region that was cut off repeated 40 keys for which its view foresaw one character, and whose true results had 500 KB. After the cut, all had their first result and version. A backlog of 6,000 keyed updates of one actor drained within 0.7 s of the healing, and each was applied once.
