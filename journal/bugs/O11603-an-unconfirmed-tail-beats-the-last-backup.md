# O11603. An old disk's unconfirmed tail beats the last backup

**Open.**

**Shows** A store's leader is cut off under load, and stays down. The other two nodes confirm more, a whole backup is taken, and their disks are lost. A restore of that backup with the old leader's disk exits with 0. Some actors lack updates that the backup holds, and have unconfirmed ones in their place.

**Cause** `StoppedReplica.histories` drops a deposed leader's tail only if a newer disk is in the same command. Across sources, `BackedUpState` takes the later move and then the higher version, and the tail has used the same versions for other updates. By reading, a standby's copy loses to such a tail too.

**What is left** All of it. Until then, leave out the disk of a node that has been down or cut off since before the last backup. Nothing was tried in code. The shard's epoch could order the two sources, but a stopped backup does not record it, and a tail may hold fences that raise it. The Raft term of each group, in every backup and in a standby's copy, would be sound.

**Test** `UnconfirmedTailTest`, which is expected to fail. Its simulated store has no Raft terms, so a fix must also give it a change of leader.

**Found by** A test of the changed restores from outside.
