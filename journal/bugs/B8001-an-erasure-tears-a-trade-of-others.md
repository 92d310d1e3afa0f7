# B8001. An erasure tears a trade between two other actors

**Fixed.**

**Found by** A scripted attack on the restore, in the simulator.

**Showed** Ana coordinates a trade in which Cy pays Bo 30 gold. At the cut it is committed, Bo has applied it, and Cy is still held. Ana is erased some time later.
After the restore Bo has 130 and Cy has 100: 30 gold has been made, between two actors that nobody erased. It is the same as a power cut and actor by actor.

**Cause** The only word that the trade was committed is in its coordinator's header. `CutShard.erase` and `ShardRestore.decide` replace that with a bare one, so Cy's inquiry is told to drop the hold.
By reading, a task of the erased actor that has debited one actor and not yet credited another goes the same way, and is not listed as stuck.

**Fix** The mark keeps what the actor still owed to others: the trades that it had decided, and its letters (`OwedEffects`). Whatever of them was meant for the actor itself is taken out. A live erasure waits for the same.

**Limit** An unfinished task cannot go on without its arguments and its log, which are the erased data. The restore names each.

**Test** `ErasedInBackupTest#aTradeOfTwoWhoAreNotErasedStaysWhole` and `#itsLettersToOthersArriveAndItsTasksAreNamed`.
