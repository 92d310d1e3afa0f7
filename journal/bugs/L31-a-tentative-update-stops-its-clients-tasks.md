# L31. In a partition, a tentative update stopped its client's tasks

**Showed** Suspected on reading the fix of [G6](G6-unraised-floor.md), and then shown in the simulator. A service had one tentative update open on a shared actor. After 32,800 of its tasks there,
each of which updated one single-instance actor of its own region, the rest ended in doubt.

**Cause** A task passes its caller's floor on. The Java client gave it that of all its calls of the actor, which the tentative update held down, so the other actor kept every outcome, up to its bound.

**Fix** The floor of a shared actor's task is the client's oldest open task of that actor. A copy never sees it.

**Test** `EndlessGrowthTest.aTentativeUpdateDoesNotHoldDownTheFloorOfItsClientsTasks`, which failed before the fix.

**Cost** None. A service on an older Java client still has the bug.

**Attacked** By reading only. The floor never passes an open task, which is all that a task's calls are numbered by. Nothing was found.

**Found by** A reviewer who was trying to break the fix of [G6](G6-unraised-floor.md).
