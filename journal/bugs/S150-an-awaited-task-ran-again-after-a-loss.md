# S150. After an accepted loss, a task that another awaited ran again

**Showed** In the simulator, one task called another, which paid a third actor. An accepted loss took the second task's log. The first was repeated 16 minutes later, and the payee was paid twice.

**Found by** A reader suspected it, and a developer showed it while mending [S122](S122-a-task-ran-again-after-an-accepted-loss.md).

**Cause** A task with no log is held back for 15 minutes after a loss, since a client repeats a call for no longer. But a keyed task repeats its own calls for days, and its log was in a group that had lost nothing.

**Fix** A task now says when it calls another that it may have called before. The call already bears the day on which its caller began. A shard notes the day of its last loss among its forgotten days, which go with every actor that leaves it.
A repeat that finds no log is in doubt for good, if its caller began on that day or earlier.
In the 15 minutes a first call from a keyed task is refused, where it was put in doubt. So it is no repeat afterwards, and runs then.

**Test** Three cases of `LostChildTaskTest` failed before. The other two show that a task which is first called in those 15 minutes still runs. It was not tried on real processes.

**Cost** A keyed task that began by the end of that day, in UTC and with an hour's slack, stays unfinished if its call to a task of such a shard was left in doubt and never arrived.
That holds too for the shards to which those actors move. Disk and wire format 5 have one more number among a shard's forgotten days.

**Attacked** Only by reading, since the case takes over 15 minutes on real clocks. The day of the loss is kept when a shard's forgotten days are merged or sent on, and nothing new was found.
