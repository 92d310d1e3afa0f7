# S10001. A leave wiped a new shared actor at its heir

**Fixed.**

**Found by** A test of the core from outside.

**Showed** With no fault. In the last second of a leave, a key of the leaver got its first updates in the leaver and in the heir. The heir confirmed its update, and the `latest` view was then empty. Three leaves of eleven lost 1 to 15 confirmed updates.

**Cause** A sealed shard created an actor if its own copy's journal waited for one, on the belief that the journal kept the shard from counting as empty. A closed copy's journal does not.
So the region left while the empty actor was on its way. The heir created the actor too, and the handover then replaced it, since its generation was higher.

**Fix** A sealed shard creates nothing (`ActorLocator.create`). It tells the heir that it does not have the actor, as it already did for minted keys of single-instance types.
The heir decides as it would once the region had left, and asks the directory itself whether a name's claim stands. That covers both kinds of actor, minted keys, unused claims and orphans.
A handover also no longer replaces a resident actor, unless the shard has accepted a loss.

**Weighed** To create until the copies are closed for good, and then wait for those handovers. A new owner of the shard would find journals that wait for an actor which it may not create, and the leave would never end.

The first version of this fix let the heir create an orphan at the very generation of the leaver's pointer. The leaver ignored that answer, and never left. A fresh seed of `recovery` showed it. The leaver now sends its hint along.

**Cost** None. An unused name of the leaver, and a first update from a third region, no longer wait for the leave's end.

**Test** `BornInALeaveTest` draws regions, keys, cuts, pauses and crashes. It fails on the old code. `OneLifeTest` has the orphans. The simulator's regions now run on for some seconds after they have left.
