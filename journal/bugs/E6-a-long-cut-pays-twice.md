# E6. A task that was retried all through a long cut paid twice, or could not be finished

**Showed** A task spent 30 gold, and its receiver was cut off. Retried every minute, it could not be finished after 17 minutes, and after 30 it started again and charged a second time.

**Cause** Its steps were swept after 20 minutes, however often they were read. And an update counted as perhaps applied from when its step was written, even if every attempt had been refused.

**Fix** Steps are kept for a week, and the outcome deletes them. After half a week the task is given up, and that answer is its outcome, which each repeat renews. So a task that is retried never starts again.
If the actor has moved, the outcome lasts a week too, for the old region still has steps that could come back.

The log also keeps each update's `InDoubtUpdate`: where and since when it may have taken effect. A run that ends with no outcome logs the answers that it had, and then an amendment.
That takes back the exposure of an update that was only refused, and renews that of one which is still tentative, or is a task that has not ended. The next run logs a new exposure before it sends.
An amendment replaces the one before it within one generation of the actor, so retries do not lengthen the log, and no late copy can differ from the last.
Each retry also saves the shard's clock, or a crash would make the exposures look young.

To keep the outcomes of all tasks' updates for a day would also have done, at 72 times the keys on disk and in the filters. The rest is in [E30](E30-an-unheard-update-strands-its-task.md) and [E31](E31-an-outage-makes-an-update-look-young.md).

**Test** `LongWaitTest#aTaskThatIsRetriedEveryMinuteNeverPaysTwice` and `#aTaskThatIsRetriedThroughoutALongCutIsFinishedAfterIt`, the first cases, now pass. `TaskReplayTest` and `UnheardUpdateTest` add an update that was only refused,
a branch that was answered, crashes between retries, and twelve days of retries. All fail without the fix. Its `anUpdateIsRepeatedOnlyWhileItsOutcomeMustBeKnown` had an update that was only refused, which is now made; it has one that was applied unheard instead.

**Cost** Disk format 4 and backup format 3; older records are read. A step is a few bytes longer. A retry that gets nowhere makes up to three more small writes. A task that nobody finishes keeps its steps, and its key, for a week.

**Attacked** By reading, and with a stop in the middle of a run, which found [E37](E37-a-stop-strands-a-task.md). One task's log is bounded, but nothing bounds how many a player leaves unfinished for a week, except his rate of calls.
A task that has ended is still forgotten after 20 minutes, and a tentative update is renewed only by a retry; the documents claimed more, and now say so.
`OldRecordsTest` and `TaskStepTest` read bytes that a build of disk format 3 wrote. No whole old folder or backup was opened.

**Found by** The reviewers of `675720e5`.
