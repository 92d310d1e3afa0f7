# S122. After an accepted loss, a task ran again

**Showed** One of a region's two groups accepted a loss. Keyed tasks that had been confirmed were repeated within a minute, and 5 of 24 updated an actor of the other group a second time.

**Found by** A tester, on real processes.

**Cause** The task's log had gone back with its group, so the repeat drew new ids for its updates. Only a restore [guarded against that](../tasks.md#a-log-that-a-restore-took-away).

**Fix** A shard that finds that its group has accepted a loss runs no task that may be a repeat and has no log, for 15 minutes. Since no other region knows of the loss, none of its actors leaves meanwhile.

**Test** The three cases of `AcceptedLossTest` failed before. The tester's script now passes.

**Attacked** A second tester found that a task whose log had lost only its later steps ran on, read other things, and paid a second actor, in 12 of 40 cases.
A task with a step from before the loss, or from the 30 s after it, is now given up. `oneWhoseLogLostOnlyItsEndDoesNotRunOn` failed before.

**Attacked on real processes** The first script passes. With every clock run fast, half of a set of keyed tasks were not confirmed at first, and all were after 15 minutes. The first fix was not whole: if the loss leaves a task's first step and takes the rest, its repeat runs on with new answers to its queries. In each of two runs 12 of 40 confirmed tasks paid a second winner; with the whole log lost, none did. Also, `tern accept-loss` was granted while the only other region was leaving, and actors that had moved there forked. Not tried: a second loss, a failover within the 15 minutes, and a task that awaits another.

**After a move** Only the shard knew when its loss was. If a region joined, the actor moved there, and the key was repeated, the task ran on.
Each record that leaves such a shard now says whether it is from before the loss, and says so through any later move. No times of two regions are compared. `norOnceItsActorHasMoved` failed before.

**Letters and reminders** An actor that went back fires again a reminder that it had fired, and may send again a letter that had been delivered. That is part of the loss, as it is of [a restore](../../docs/operating/lost-region.md).
The disk that is left is the same whether or not the lost ones saw the reminder fire, and a receiver forgets a sender once all is acknowledged. So Tern could only drop every such letter, and with them some that never went. It has since been shown, and is [S181](S181-a-letter-gets-a-second-turn-after-a-loss.md).

**Cost** A task that was unfinished at the loss stays so. For those 15 minutes the group's keyed tasks are in doubt, new ones too, and moves and a leave wait. So they do after the upgrade to disk format 5, in a group that has ever accepted a loss. A shard's record has two more numbers, and a record from before a loss one more byte once it has moved.

The leaving region is [S123](S123-a-loss-was-accepted-beside-a-leaver.md), and a task that another awaits is [S150](S150-an-awaited-task-ran-again-after-a-loss.md).

**Attacked again** The mark that a record carries through a move was checked only by reading. Both a handover and a leave set it, and it outlasts an arrival and a stub. Nothing new was found.
