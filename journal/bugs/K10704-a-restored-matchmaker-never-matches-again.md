# K10704. A restored matchmaker never matched again

**Fixed.**

**Found by** a test of a secured cluster, and of the tools that deploy and repair, from outside.

**Showed** After `tern restore-actor` gave a `Matchmaker` a state with a ticket, ten new tickets of ten were confirmed, and none was matched or dropped. It took a queue that was empty just before the restore.

**Cause** Only the state goes back, and not the reminders. `Matchmaker.enter` set the tick only if there were no tickets.

**Fix** A ticket also sets the tick if that was last done two seconds ago or more. The tickets that were put back wait for the next one to come.

**Cost** A busy queue puts off one round in eight, by under 250 ms. To note the time of each round would have written the state four times a second.

**Test** `RestoredMatchmakerTest`.
