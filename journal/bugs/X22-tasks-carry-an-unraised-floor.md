# X22. A player could still grow a header, through the tasks of a shared actor

**Showed.** In the simulator, a single-instance actor's header grew with each task that a player called on a multi-instance one, and that updated it.

**Cause.** A task passes its caller's floor on. [G6](G6-unraised-floor.md) held a player to 511 above his floor only at single-instance actors, so by this way he could leave 32,768 outcomes for each client.

**Fix.** `Visit` raises the floor of a player's task of a multi-instance actor to 511 below its number. It does not refuse it, since in a partition an honest client's tentative update holds that floor down.

**Test.** `EndlessGrowthTest.aPlayerCannotGrowAHeaderThroughTheTasksOfASharedActorEither`, which fails without the fix.

**Cost.** If a player repeats such a task after one that is 512 numbers later, its updates may be answered as in doubt. None is applied twice.

**Attacked** A player could still misuse his floor. Since [X60](X60-a-player-skips-a-tasks-charge.md) his tasks pass on none, which replaces this fix and its cost.

**Found by** A reviewer who was trying to break the fix of [G6](G6-unraised-floor.md).
