# U72. A task's update that a leaving region took in its last seconds could be applied twice

**Showed** By reading the fix of [M12](M12-a-leaving-region-refuses-updates.md) beside that of [E30](E30-an-unheard-update-strands-its-task.md), and then in the simulator.
Updates with a task's ids were sent to a region all through its leave, and repeated through its heir an hour later. The last ones were applied twice.

**Cause** A closed copy takes updates of which its heir never hears, and relies on the sequencer to know their keys. That forgets them after 20 minutes, but a task may repeat an update for days.
A task whose actor has moved still sends its update through the region where it first did, so it can meet a closed copy.

**Fix** A closed copy refuses an update whose id is awaited, or that has a postmark. The task's retry goes through the heir.

**Test** `LastRelaysTest` failed before, with either kind of id. It sends what a task would, and runs no task.

**Cost** A task that has a key is in doubt until the leave has ended, if it must send an update through that region in those seconds.

**Attacked** By reading: a stand-in and a withdrawal at a closed copy are refused too, and a repeat whose outcome is known is still answered. The refusal cannot hold up the leave, since copies close only once the actors have moved. Nothing was found.

**Found by** A reviewer who was trying to break the fix of [E30](E30-an-unheard-update-strands-its-task.md).
