# E31. After its region was long down, a task repeats an update that its receiver has forgotten

**Showed** A task's update is applied in another region, and the answer is lost. The task's region is then down for 35 minutes. A retry applies the update again.
That retry comes after the 15 minutes that are promised, and the fault is an old one.

**Cause** An update's age is on the clock of its task's shard, which stands still while the shard has no owner. A crash also sets it back to when it was last saved, and it misses the time that a
page of a large handover waits behind a cut. The receiver's clock runs on. They must differ by over four minutes, or by one if the run itself takes three.

**Fix** None yet. We tried to hold the age against the wall clock as well. A clock that steps then strands sound tasks for good, and 6 of the first seeds failed `TasksFinish`, so that was undone.
Only the receiver knows what it has forgotten. A repeat would have to bring it a reading of its own clock from before the first attempt.

**Test** `TaskReplayTest#anUpdateIsNotAppliedAgainAfterItsTasksRegionWasLongDown` is expected to fail.

**Cost** Nothing was changed.
