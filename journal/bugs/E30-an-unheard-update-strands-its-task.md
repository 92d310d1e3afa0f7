# E30. A task whose update may have been applied unheard cannot be finished after 16 minutes

**Showed** A task's update is applied, and a cut or a crash takes the answer. If no retry reaches its receiver within 16 minutes, every later one says that the task is part done. No answer is wrong, and nothing is applied twice.

**Cause** The receiver forgets an outcome after 20 minutes, so a repeat could then be applied again. This is what is left of [E6](E6-a-long-cut-pays-twice.md).

**Fix** None yet. The receiver would have to keep the outcome until the task has ended, which takes a second message and write for each update, or to forget nothing while a region is out of reach. Neither was tried.

**Test** `TaskReplayTest#aTaskWhoseUpdateWasAppliedUnheardCanBeFinishedAfterALongWait` is expected to fail.

**Cost** Nothing was changed.
