# G63. An emptied replica followed the leaders of both directories

**Fixed.**

**Found by** `OldDirectoryTest`, in one timing, after other changes had shifted its messages.

**Showed** The founding region ran a second directory on old disks, and both directories had a leader in term 2. After the healing, the node that was a member of both took an append from each. The simulator stopped there, with `OneLeaderPerTerm`. It was not tried on real processes.

**Cause** The true leader's first append showed that replica to have diverged, so it set its log aside, and with it all that it knew of the members. It asked the true leader what the group had committed since it spread,
and only that answer would have made it refuse the old members ([G61](G61-a-second-directory-runs-on.md)). The answer takes a round trip between regions, and the old members admitted it again within 3 ms.

**Fix** For two election timeouts after an append from a leader abroad that knows of the spread, `MultiRegionGuard` takes nothing from a replica of its own region that knows only of that region. It asks abroad meanwhile, as before.

**Cost** If the directory has just come home, such a replica may wait 3 s longer.

**Test** Seed 3 of five cases of `OldDirectoryTest`, which failed without the fix. No case scripts that order of messages, so a change of timing could hide it again: seeds 41 to 100 passed without the fix too.
