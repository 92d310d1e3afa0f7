# K10704. A restored matchmaker never matches again

**Open.**

**Found by** a test of a secured cluster, and of the tools that deploy and repair, from outside.

**Showed** After `tern restore-actor` gave a `Matchmaker` a state with a ticket, ten new tickets of ten were confirmed, and none was matched or dropped. It takes a queue that was empty just before the restore.

**Cause** Only the state goes back, and not the reminders. `Matchmaker.enter` sets the tick only if there are no tickets.

**Left to try** No fix was tried. Set the tick whenever no round has run lately.

**Test** `./tern bugs K10704` is expected to fail.
