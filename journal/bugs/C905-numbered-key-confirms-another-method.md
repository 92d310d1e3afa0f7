# C905. A numbered key that was used for another method was answered `confirmed`, and nothing ran

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** After `earn(30)` under a `tern#...` key, `buyGems(5)` under the same key was `confirmed` with the result 30, and there were no gems. It took a caller's mistake, which Tern caught for ordinary keys.

**Cause** A numbered outcome kept no method, at either kind of actor.

**Fix** `KeyMethods` holds the method of each number above a stream's floor, as ranges. It is saved in a single-instance actor's `ClientOutcomes` and in a copy's `ClientVerdicts`, is rebuilt from the journal, and goes to an heir. The answer is then `invalid`, as for any key.
We rejected putting the method in the key, which does nothing for a key that a program spells itself. Hashing it into the stream would give a player a record for each method, and make a repeat across the upgrade a new call.

**Cost** About 8 bytes for each player of an actor, in disk format 7. Outcomes that an earlier format stored are not checked, in the 20 minutes that they have left.
A copy's header holds 262,144 ranges. Beyond that, the streams with the most lose the check, so that a player who never raises his floor cannot overfill it.

**Test** The first three cases of `NumberedKeyRepeatTest`.
