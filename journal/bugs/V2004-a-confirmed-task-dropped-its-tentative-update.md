# V2004. A task was confirmed, and its tentative update was then lost

**Fixed.**

**Found by** a check of clients' requests from outside, with slow disks and one kill.

**Showed** A task debited, and ended on the tentative answer to its credit. The copy's host was killed. The task stayed confirmed, and nobody heard of the loss.

**Cause** A copy answers before it has journaled an update, if a neighbour holds that or the store is slow. A client follows its receipt, but a task that has ended does not.

**Fix** A task's update is answered only once it is journaled, and a task is not told a tentative answer that only announces a loss. That costs such a step one commit.
To keep the task until the verdict would hold it up for as long as a cut lasts.

**Test** `LostUpdateOfTaskTest#aTasksUpdateIsNotAnsweredTentativelyUntilItIsJournaled`.
