# S120. After an accepted loss, a forgotten name was granted again

**Showed** One region had six nodes and two groups. The directory's three nodes lost some claims, and the operator gave `tern accept-loss`. The actors of the other group had lost nothing, and served on.
A region joined later, and 15 of 24 actors then lived twice. Both instances confirmed updates.

**Found by** A tester, on real processes.

**Cause** A loss may be accepted in a cluster of one region, because no other can claim a name. But the cluster can grow, and an actor that exists never claims its name again.

**Fix** A directory that has accepted a loss grants each name that it lacks to the first region, whoever asks. That region or its heir was the only one, so it has the actor if anybody does. A restore into a new cluster reserves names in the same way.
A member that is declared gone among several regions [is no such loss](S180-a-gone-member-counts-as-a-loss.md).
Such a claim is a new kind of entry, so that the log of an older release is applied again as it was.

**Test** `DirectoryRulesTest.afterAnAcceptedLossANameThatItLacksStaysWithTheFirstRegion` failed before. The tester's script now passes.

**Cost** In such a cluster every new actor with a plain name is created in that one region, which must be in reach for it. It can be moved afterwards, and minted keys are not affected.
That lasts until the cluster is restored into a new one. The new kind of entry is part of disk format 5.

**Attacked on real processes** In four runs the directory lost claims and accepted that. A region then joined, and in two of them the first region left. None of 40 actors was created twice, and unused names of both kinds of actor were served.
The loss of the first region after an accepted loss was only read. A directory that gives way forgets its claims too, which this fix does not cover: see [G61](G61-a-second-directory-runs-on.md).
