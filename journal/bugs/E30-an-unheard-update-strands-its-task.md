# E30. A task whose update may have been applied unheard could not be finished after 16 minutes

**Showed** A task's update was applied, and a cut or a crash took the answer. If no retry reached its receiver within 16 minutes, every later one said that the task is part done.

**Cause** The receiver forgot an outcome after 20 minutes, so a repeat could then have been applied again. This is what was left of [E6](E6-a-long-cut-pays-twice.md).

**Fix** The updates of a task that has an idempotency key get *awaited* ids, which any receiver knows by their first 40 bits. Their outcomes do not expire. Once the answer is in the task's log, or the task has ended,
the task *releases* the outcome, and its usual term begins. So such an update may be repeated at any age. A task with no key is retried for three minutes at most, and needs none of this.

Two limits stay. A task is given up after three and a half days, because its log is not kept for ever. And an update to which the task gives a key of its own has the id of that key, which others may use too,
and so has the 16 minutes; see [E31](E31-an-outage-makes-an-update-look-young.md). So have the updates of a task that began under disk format 3.

**Test** `UnheardUpdateTest#aTaskWhoseUpdateWasAppliedUnheardCanBeFinishedAfterALongWait`, the first case, failed before and passes. Its kin add a receiver that moves, and a copy as the receiver.
`#everyOutcomeThatATaskHasHeardIsForgottenInTheEnd` guards the other side. The tests of the 16 minutes now give the update a key of its own.
`UnheardUpdateTest#soCanOneWhoseUpdateHasAKeyOfItsOwn` shows what is left, and is expected to fail: after half an hour the task is in doubt.

**Cost** One more message and write for each update of a task that has a key, off the caller's path. A release is not acknowledged. An outcome whose release is lost, or whose task is never retried,
keeps its result for a week, and then stays as a stub of about 130 bytes for good. So does one that a move or a leave left behind before it was released. That takes a fault or a move at the very moment, and no budget counts it; see [G40](G40-an-awaited-outcome-stays-for-good.md).
Wire and disk format 4.

**Attacked** `OldTaskTest` resumes a task whose steps are in disk format 3. It passes, and pays twice if the task takes the new ids. By reading, no release comes before its answer is durable. An update with a key of its own still strands its task, in doubt.
