# T4001. A recovery seed fails on the receipt of a missing tentative update

**Fixed.** The check was wrong, and Tern was not.

**Found by** Fresh seeds on `6ea3c47d`: one of 5,772, from 638183192736. It fails on `12488a16` too.

**Showed** `ReceiptsAreKept` found a tentative update missing after a restore from stopped disks. Its receipt said that it may have been applied. The check took the update for one that had been journaled, which must be applied or rejected.

**Cause** `KeptReceipts` keeps the journaled ids of all actors in one set, but a client numbers its updates for each actor. Another actor's update had the same number. With the set keyed by actor and id, the seed passes. So the update was in no journal of its own actor. It had been answered while the store was slow, 1.5 s before every region was destroyed, as in [KN24](KN24-a-tentative-update-is-rejected-as-lost-after.md). 

It was not journaled once the store had recovered because its epoch had ended. A request for a fence had failed at 3.17 s and been made again, and the first landed after all at 5.17 s. That fenced out the host's own epoch 2.
Its commit, which the slow store held until 7.24 s, was refused as stale. The update was with the neighbour, for the next epoch to take up, when every region was destroyed at 7.56 s.

**Fix** The check keeps each actor's journaled ids apart. It demands of a journaled update all that it did before.

**Test** `./tern sim --seed 638183194583 --kind recovery` failed on `c06151e8`. Later changes send that seed down another path.
