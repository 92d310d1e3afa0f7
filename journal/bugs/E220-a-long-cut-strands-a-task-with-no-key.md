# E220. A cut of over 16 minutes left a task with no key half done for good

**Showed** In the simulator, a task with no key took gold, and its payment was in flight when a cut began. After 16 minutes it was listed as stuck, and it never ended. So did one whose next host started with a fast clock.

**Found by** a review. It was a known limit of [the shard's runs](../unfinished-tasks.md).

**Cause** Its updates were numbered, and a receiver forgets a silent client after 20 minutes.

By reading, they could also be applied twice. A run dates its attempts anew, and could begin 16 minutes after the step, while a receiver that forgets turns away only dates up to 15.5 minutes later than the first attempt's. Such an attempt had to be held up for some minutes. That was not reproduced.

**Fix** Every new task awaits its updates, as one with a key always did: their receivers keep the outcomes until the task releases them. `TaskSeries` is gone. A task that began under disk format 5 keeps its numbers, and its limit.

**Test** `UnattendedUpdateTest` fails without the fix for the tasks with no key.

**Cost** Each update of a task with no key leaves a record for 20 minutes, and costs a second message, a read and a write. [The journal](../unfinished-tasks.md#the-ids-of-a-tasks-updates) has the numbers.
