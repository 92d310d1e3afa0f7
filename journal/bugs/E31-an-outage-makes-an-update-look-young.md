# E31. After its region was long down, a task repeats an update that its receiver has forgotten

**Showed** A task's update is applied in another region, and the answer is lost. The task's region is then down for 35 minutes. A retry applies the update again.
That retry comes after the 15 minutes that are promised, and the fault is an old one.

**Cause** An update's age is on the clock of its task's shard, which stands still while the shard has no owner. A crash also sets it back to when it was last saved, and it misses the time that a
page of a large handover waits behind a cut. The receiver's clock runs on. They must differ by over four minutes, or by one if the run itself takes three.

**Fix** In part. Each step also holds two readings of its host's wall clock: as it is, and as if it had never stepped since the host started. If both say that the step is older than the shard's clock does,
it is taken to be that old, and the retry is in doubt. The wall clock alone was tried first. One that stepped then stranded sound tasks, and 6 of the first seeds failed `TasksFinish`.

What is left takes an outage and a wrong clock together. Only the receiver knows what it has forgotten. A repeat would have to bring it a reading of its own clock from before the first attempt.

**Test** `TaskReplayTest#anUpdateIsNotAppliedAgainAfterItsTasksRegionWasLongDown`, the first case, failed before and passes. `#aWallClockThatStepsAheadStrandsNoTask` guards the other side.
`#anUpdateIsNotAppliedAgainAfterAnOutageThatTheWallClockHides` is expected to fail.

**Cost** Sixteen bytes in each step, in disk format 4. A task with an unanswered update is stranded if it passes between hosts whose clocks have differed by about 16 minutes ever since they started.

**Attacked** Only by reading the change, which found nothing.
