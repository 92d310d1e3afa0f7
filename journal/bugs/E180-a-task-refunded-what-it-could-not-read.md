# E180. A task took a result that it could not decode for a failure, and refunded an applied update

**A stated limit.** No wrong answer is left, but the task is stuck until a build can read the result. Its code can only be given that value or a failure, and a failure would be false.

**Showed** In the simulator, a task made a debit and a deposit, and refunded if the deposit failed. Its build objected to the record that the deposit returned. It refunded, and was confirmed, though the deposit stood.

**Found by** reading, after [E160](E160-a-task-refunded-an-applied-update.md).

**Cause** `Target` failed the future with whatever decoding threw, and a task's code cannot tell that from a rejection.

**Fix** For a task's update the exception ends the run, and the answer is not logged. The task is in doubt, says why, and goes on under a build that can read the result.

**Test** `HalfDoneTaskTest#aTaskDoesNotRefundAnUpdateWhoseResultItsBuildCannotRead` failed before.

**Cost** A result that no build can read leaves its task [stuck](../unfinished-tasks.md).

**Test of what is left** `HalfDoneTaskTest#suchATaskStaysListedWhileNoBuildCanReadTheResult`.
