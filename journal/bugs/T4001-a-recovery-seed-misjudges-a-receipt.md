# T4001. A recovery seed fails on the receipt of a missing tentative update

**Open.**

**Found by** Fresh seeds on `6ea3c47d`: one of 5,772, from 638183192736. It fails on `12488a16` too.

**Showed** `ReceiptsAreKept` found a tentative update missing after a restore from stopped disks. Its receipt said that it may have been applied. The check took the update for one that had been journaled, which must be applied or rejected.

**Cause** `KeptReceipts` keeps the journaled ids of all actors in one set, but a client numbers its updates for each actor. Another actor's update had the same number. With the set keyed by actor and id, the seed passes. So the update was in no journal of its own actor. It had been answered while the store was slow, 1.5 s before every region was destroyed, as in [KN24](KN24-a-tentative-update-is-rejected-as-lost-after.md). Why it was not journaled in the 0.6 s after the store's recovery was not traced.

**Fix** That change of the check was tried only on this seed. It is not committed, since nobody else has read it.

**Test** `./tern sim --seed 638183194583 --kind recovery` fails.
