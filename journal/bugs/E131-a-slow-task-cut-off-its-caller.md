# E131. A task was cut off half-way by a slow task that it called

**Showed** With no fault, a task with no key debited, called a task that blocked for 3 s, and never credited. Its caller had been told *in doubt*, and had no key to retry with.

**Found by** a tester, on real processes.

**Cause** The inner call was in doubt at its deadline of 1.5 s. That ended the outer run, and only a retry sent the call again.

**Fix** A call of a task that has only timed out is sent again. It has the same id, so it waits for the inner run. A task that says that its run has ended is not called again.

**Second fix** Those repeats ended after 55 s, since a repeat replaced a run that was over a minute old. Now it always waits for that run, and the shard starts the next run of either task by itself. See [unfinished-tasks.md](../unfinished-tasks.md).

**Test** `SlowTaskTest.itWaitsForASlowTaskThatItCalls` fails without the first fix, and `andForOneThatTakesOverAMinute` failed before the second. `UnattendedTaskTest` and the seeds' `TasksEndByThemselves` hold that a task ends with no caller.

**Cost** While the inner task is slow or out of reach, the outer run stays in memory, and makes a call about every 1.5 s. A run that hangs is replaced after three minutes, where a retry did so after one.

**Attacked on real processes,** after the first fix. With no fault, 61 chains of two to four tasks with no key all finished, and did their work once. They mixed both kinds of actor and two regions, and their work took 1.4 to 50 s. Through a cut, a kill, a stop and a pause, all 120 chains with a key finished on a retry, 34 of 120 with none stopped part-way, and no update was applied twice.
