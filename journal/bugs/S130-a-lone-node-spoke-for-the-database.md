# S130. One node of three counted as most, and a late standby went unnoticed

**Showed** Two of three nodes were paused until they were dropped. The third confirmed 40 updates, and died with the primary. A standby that lacked them was promoted.
The two woke, confirmed old state, and confirmed updates on top of it. No disk had been lost.

**Found by** A tester, on real processes, in the fix of [K8](K8-postgres-goes-back.md).

**Cause** "Most of the witnesses" was counted among those of the latest assignment, which shrinks with each drop. A node that started first after a power cut was likewise most by itself.

**Fix** A node that has ever seen several witnesses of a database says so in its file `marks`. From then on it is not enough alone, for a commit or a call.
Any two of three nodes share one with any other two, so every opening hears of every confirmed commit. `tern vouch` lets a node that is alone go on, until another joins.
A shard that is not yet trusted also tells a witness no mark before it has answered. It may have been opened on an old database, and its mark would replace the one that shows this. That was found by reading, and has no test of its own.

**Since then** the fix of [S131](S131-witnesses-that-share-no-node.md), for regions of any size, has taken the place of this one. Its cases still pass.
A reader feared that `tern vouch` reached only a node's first loop. It did, but the others asked that one, so no harm came of it. The simulated node now tells only its first loop too.

**Test** `DatabaseGoesBackTest`: `aNodeThatIsLeftAloneConfirmsNoUpdateUntilAnotherIsBack` and `aNodeThatWasDownAndStartsFirstWaitsForOneThatHoldsTheMark` failed before.
Other cases show that two of three go on with no operator, and that `tern vouch` outlasts a restart. In the tester's script, the lone node now refuses the updates.

**Cost** **With PostgreSQL, the last node of a region that has had several confirms nothing** until a second is back, or it is given `tern vouch`. That is so after a drain too,
so a region of two confirms nothing while either restarts. An opening takes one more round trip within the region.

**Since then** `tern vouch` [has been removed](../remedies.md).
