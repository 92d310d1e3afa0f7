# E31. After its region was long down, a task repeats an update that its receiver has forgotten

**Mended,** except for an update to which the task gives a key of its own.

**Showed** A task's update is applied in another region, and the answer is lost. The task's region is then down for 35 minutes. A retry applies the update again.
That retry comes after the 15 minutes that are promised, and the fault is an old one.

**Cause** An update's age is on the clock of its task's shard, which stands still while the shard has no owner. A crash also sets it back to when it was last saved, and it misses the time that a
page of a large handover waits behind a cut. The receiver's clock runs on. They must differ by over four minutes, or by one if the run itself takes three.

**Fix** The receiver now keeps the outcome [until the task releases it](E30-an-unheard-update-strands-its-task.md), so no clock matters. After a week it keeps only a stub, which tells a repeat that it is in doubt.
So it is with the first step of a nested task, which could otherwise start again.

An update with a key of its own cannot have such an id, and is still judged by its age. Each step also holds two readings of its host's wall clock: as it is, and as if it had never stepped since the host started. If both say that the step is older than the shard's clock does,
it is taken to be that old, and the retry is in doubt. The wall clock alone was tried first. One that stepped then stranded sound tasks, and 6 of the first seeds failed `TasksFinish`.

What is left takes such a key, an outage and a wrong clock together. To have the key awaited as well would not end it, for any other caller or task may use the same key, and release it.
The receiver would have to count who awaits each key, also in a copy's journal. That was not tried.

**Test** `UnheardUpdateTest#anUpdateIsNotAppliedAgainAfterItsTasksRegionWasLongDown`, the first case, and `#anUpdateIsNotAppliedAgainAfterAnOutageThatTheWallClockHides` failed before and pass.
`#anUpdateIsNotAppliedAgainAfterAHiddenOutageOfWeeks` and `#norDoesANestedTaskStartAgain` meet the stubs. `#norOneWithAKeyOfItsOwnIfTheWallClockHidesIt` is expected to fail.

**Cost** Sixteen bytes in each step, in disk format 4. A task with an unanswered update under a key of its own is stranded if it passes between hosts whose clocks have differed by about 16 minutes ever since they started.
