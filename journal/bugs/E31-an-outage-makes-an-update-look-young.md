# E31. After its region was long down, a task repeats an update that its receiver has forgotten

**Showed** A task's update is applied in another region, and the answer is lost. The task's region is then down for 35 minutes. A retry applies the update again.
That retry comes after the 15 minutes that are promised, and the fault is an old one.

**Cause** An update's age is on the clock of its task's shard, which stands still while the shard has no owner. A crash also sets it back to when it was last saved, and it misses the time that a
page of a large handover waits behind a cut. The receiver's clock runs on. They must differ by over four minutes, or by one if the run itself takes three.

**Fix** The receiver now keeps the outcome [until the task releases it](E30-an-unheard-update-strands-its-task.md), so no clock matters. After a week it keeps only a stub, which tells a repeat that it is in doubt.
So it is with the first step of a nested task, which could otherwise start again.

An update with a key of its own cannot have such an id, since others may use the same key, and so the task judges it by its age. Each step also holds two readings of its host's wall clock: as it is, and as if it had never stepped since the host started. If both say that the step is older than the shard's clock does,
it is taken to be that old, and the retry is in doubt. The wall clock alone was tried first. One that stepped then stranded sound tasks, and 6 of the first seeds failed `TasksFinish`.

An outage and a wrong clock together still got past that. So such an update also bears a `Postmark`, which its receiver dates on its own clock and keeps until the task releases it.
A repeat whose postmark is over 17 minutes old is left in doubt. The date is renewed for as long as the key has no outcome. A task with no key, or one that updates its own actor, needs none.

Since then the postmark also [holds the outcome](E30-an-unheard-update-strands-its-task.md), and its age counts only once that hold has run out.

**Test** `UnheardUpdateTest#anUpdateIsNotAppliedAgainAfterItsTasksRegionWasLongDown`, the first case, and `#anUpdateIsNotAppliedAgainAfterAnOutageThatTheWallClockHides` failed before and pass.
`#anUpdateIsNotAppliedAgainAfterAHiddenOutageOfWeeks` and `#norDoesANestedTaskStartAgain` meet the stubs. `#norOneWithAKeyOfItsOwnIfTheWallClockHidesIt`, and its kin with a move, a nested task and a copy, fail without the postmark.

**Cost** Sixteen bytes in each step, in disk format 4. A task with an unanswered update under a key of its own is stranded if it passes between hosts whose clocks have differed by about 16 minutes ever since they started.
A postmark costs its receiver two small writes and a message, and travels in a call's floor, in wire format 4. An update that was first sent under disk format 3 has none until it is repeated.

**Attacked** The case that was left was mended with the postmark. Reading that found [E70](E70-a-query-has-postmarks-kept.md). By reading, a postmark that is about to be cancelled when its copy's region leaves is young again at the heir, but so is its outcome unless that was swept first.

**Found by** A developer, while mending a neighbouring bug.
