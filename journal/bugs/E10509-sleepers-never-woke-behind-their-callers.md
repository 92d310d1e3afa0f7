# E10509. Sleepers never woke behind the tasks that awaited them

**Fixed.**

**Found by** a season of a game, played from outside on real processes.

**Showed** 4,000 tasks awaited sleepers, and filled their loop's room for unfinished tasks. None ended, nor did a bystander's sleeper, and none was listed.

**Cause** A sleeper asked for room as a new task does.

**Fix** An awaited sleeper always wakes. Others have half of the room again, and beyond that are listed as `held`. See [the rule](../begun-tasks.md).

**Cost** Unfinished tasks may take half as much memory again.

**Test** `BegunTasksTest`, whose hosts may be full beyond either bound.
