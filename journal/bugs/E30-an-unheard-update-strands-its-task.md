# E30. A task whose update may have been applied unheard could not be finished after 16 minutes

**Showed** A task's update was applied, and a cut or a crash took the answer. If no retry reached its receiver within 16 minutes, every later one said that the task is part done.

**Cause** The receiver forgot an outcome after 20 minutes, so a repeat could then have been applied again. This is what was left of [E6](E6-a-long-cut-pays-twice.md).

**Fix** The updates of a task that has an idempotency key get *awaited* ids, which any receiver knows by their first 40 bits. Their outcomes do not expire. Once the answer is in the task's log, or the task has ended,
the task *releases* the outcome, and its usual term begins. So such an update may be repeated at any age. A task with no key is retried for three minutes at most, and needs none of this.

An update to which the task gives a key of its own has the id of that key, which others may use too, so its outcome cannot be the task's to release. Its [postmark](E31-an-outage-makes-an-update-look-young.md)
now also puts a *hold* on the key: a record of that task alone, which sorts before the outcome. A sweep spares what is held, and a handover takes it along (`OutcomeHolds`). While the hold is in force,
a repeat either meets the outcome or is the first to take effect. The task releases it as it does an outcome, and otherwise it ends after a week.

A task is given up after three and a half days, because its log is not kept for ever. The 16 minutes stay only for a task that began under disk format 3, or under 4 for an update with a key of its own.

**Test** `UnheardUpdateTest#aTaskWhoseUpdateWasAppliedUnheardCanBeFinishedAfterALongWait`, the first case, and `#soCanOneWhoseUpdateHasAKeyOfItsOwn` failed before and pass. Their kin add a receiver that moves, a nested task, a copy,
an update that never arrived, and a hold that has run out. `#everyOutcomeThatATaskHasHeardIsForgottenInTheEnd` and `#aKeyThatWasHeldForATaskIsForgottenOnceItHasHeard` guard the other side.
Four cases that expected a stranded task now expect it to be finished, or wait for longer; each still checks that nothing is paid twice.

**Cost** One more message and write for each update of a task that has a key, off the caller's path. A release is not acknowledged. An outcome whose release is lost, or whose task is never retried,
keeps its result for a week, and then stayed as a stub of about 130 bytes for good. So did one that a move or a leave left behind before it was released. That takes a fault or a move at the very moment, and is mended in [G40](G40-an-awaited-outcome-stays-for-good.md).
Wire and disk format 4. A hold costs its receiver two more small writes and a message, and an update of the task's own actor now has a postmark too.
While a task has not heard, its key is remembered for up to a week, for every caller. A copy that cannot be loaded no longer takes such an update. Disk format 5.

**Attacked** `OldTaskTest` resumes a task whose steps are in disk format 3. It passes, and pays twice if the task takes the new ids. By reading, no release comes before its answer is durable. Its other case resumes one of format 4, which left no hold.

**Attacked again** Holds were read against sweeps, moves, leaves, restores and late attempts. Two ways to pay twice were found, and mended: [U70](U70-a-late-attempt-follows-a-release.md) and [U72](U72-a-closed-copy-took-a-tasks-update.md).
The four changed cases are as strict, but one had come to accept any reason for a stranded task, and asks for the exact one again.

**Found by** A developer, while mending a neighbouring bug.
