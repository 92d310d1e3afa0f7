# S122. After an accepted loss, a task ran again

Partly fixed. A log that lost only its end can still run on, if its actor first moves to another region.

**Showed** One of a region's two groups accepted a loss. Keyed tasks that had been confirmed were repeated within a minute, and 5 of 24 updated an actor of the other group a second time.

**Found by** A tester, on real processes.

**Cause** The task's log had gone back with its group, so the repeat drew new ids for its updates. Only a restore [guarded against that](../tasks.md#a-log-that-a-restore-took-away).

**Fix** A shard that finds that its group has accepted a loss runs no task that may be a repeat and has no log, for 15 minutes. Since no other region knows of the loss, none of its actors leaves meanwhile.

**Test** The three cases of `AcceptedLossTest` failed before. The tester's script now passes.

**Attacked** A second tester found that a task whose log had lost only its later steps ran on, read other things, and paid a second actor, in 12 of 40 cases.
A task with a step from before the loss, or from the 30 s after it, is now given up. `oneWhoseLogLostOnlyItsEndDoesNotRunOn` failed before.

**Attacked on real processes** The first script passes. With every clock run fast, half of a set of keyed tasks were not confirmed at first, and all were after 15 minutes. **The fix is not whole:** if the loss leaves a task's first step and takes the rest, its repeat runs on with new answers to its queries. In each of two runs 12 of 40 confirmed tasks paid a second winner; with the whole log lost, none did. Also, `tern accept-loss` was granted while the only other region was leaving, and actors that had moved there forked. Not tried: a second loss, a failover within the 15 minutes, and a task that awaits another.
**Left** Only the shard knows when its loss was. If a region joins, the actor moves there, and the key is repeated over 15 minutes after the loss, the task runs on. `norOnceItsActorHasMoved` is expected to fail.
The time of the loss could travel in the actor's header. That has not been tried.

**Cost** A task that was unfinished at the loss stays so. For those 15 minutes the group's keyed tasks are in doubt, new ones too, and moves and a leave wait. So they do after the upgrade to disk format 5, in a group that has ever accepted a loss. A shard's record has two more numbers.
