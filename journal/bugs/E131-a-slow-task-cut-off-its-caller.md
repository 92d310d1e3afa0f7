# E131. A task was cut off half-way by a slow task that it called

**Showed** With no fault, a task with no key debited, called a task that blocked for 3 s, and never credited. Its caller had been told *in doubt*, and had no key to retry with.

**Found by** a tester, on real processes.

**Cause** The inner call was in doubt at its deadline of 1.5 s. That ended the outer run, and only a retry sent the call again.

**Fix** A call of a task that has only timed out is sent again. It has the same id, so it waits for the inner run. A task that says that its run has ended is not called again.

**What is left** The repeats end after 55 s. A repeat that finds a run over a minute old takes it to be stuck, and starts another. Repeats with no limit were tried. They finished a task of many short pieces of work,
but made it start over. One piece of over a minute would then be done again and again, and a task that now ends by itself never would.
To wait longer takes a call that only waits, which the protocol lacks. That has not been built.

**Test** `SlowTaskTest.itWaitsForASlowTaskThatItCalls` fails without the fix. `andForOneThatTakesOverAMinute` is expected to fail.

**Cost** While the inner task is slow or out of reach, the outer run stays in memory for up to 55 s, and makes a call about every 1.5 s.

**Attacked on real processes** With no fault, 61 chains of two to four tasks with no key all finished, and did their work once. They mixed both kinds of actor and two regions, and their work took 1.4 to 50 s. Through a cut, a kill, a stop and a pause, all 120 chains with a key finished on a retry, 34 of 120 with none stopped part-way, and no update was applied twice.
