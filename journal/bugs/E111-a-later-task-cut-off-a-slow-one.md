# E111. A slow task with no key was cut off half-way by a later one

**Showed** With no fault, a task debited, blocked for 4 s, and never credited. Its caller had been told *in doubt*, and had gone on to other tasks of that actor.

**Found by** a tester, on real processes.

**Cause** The updates of one client's tasks share a record at their callee, and carry that client's floor. The floor passes a task at its deadline. The next task raised it at the
callee, which then took the slow task's first attempt for a late repeat.

**Fix** A task whose floor has passed one that is still running passes on none. Its updates have ids of their own, as those of [a player's task](X60-a-player-skips-a-tasks-charge.md) do.
The log holds the first run's floor, so a retry neither changes the ids nor brings a higher floor.

Holding the floor down was turned down. A callee keeps 32,768 outcomes of a client, so one slow task could have stopped the later ones.

**Since** No task passes on a floor, for [all updates are awaited](E220-a-long-cut-strands-a-task-with-no-key.md). The cost below went with it.

**Test** `SlowTaskTest` fails without the fix.

**Cost** While a task runs past its deadline, each update of that client's later tasks at that actor leaves a record of its own for 20 minutes. A step of a task with no key is a few bytes longer.

**Attacked on real processes** The case that first showed it passes. Of 360 overlapping tasks with no key, of both kinds of actor and through three regions, which blocked for up to 5 s, each made all its updates once.
The same harm showed by another way, with no fault: a task that awaits another task for over about 1.5 s stops there, and with no key nothing resumes it. That was so in 22 of 22. No node failed during these.
