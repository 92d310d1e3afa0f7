# O7. The word of a leaver that had since been lost made a second actor

**Showed** An heir's read outlasted the leaver's loss and restore. It then created the actor, and so did the restore's heir.

**Cause** A lost region's messages were dropped as they came, but only a handover was judged again once its actor had loaded.

**Fix** `Ownership` asks again after the load, for every kind of message and for bequeathed pointers.

**Test** `SecondLifeTest.theWordOfALostLeaverDoesNotMakeItsHeirCreateASecondActor`, the first case. It failed without the fix.

**Cost** One look at the topology for each such message.

**Attacked** By reading only. A lost region's pull or batch that waits for a search is not judged again afterwards, but neither can create or move an actor on that region's word.

**Found by** The reviewers of `675720e5`.
