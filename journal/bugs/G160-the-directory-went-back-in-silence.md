# G160. In a cluster of several regions the directory went back in silence, and actors lived twice

**Fixed.** `tern vouch` [is gone](../remedies.md), so only the absent region, its promotion or its restore ends the directory's wait.

**Showed** Three regions had three nodes each. One region was cut off, and another first used 20 names. Then one member of the directory lost its disk, and a second came back on a recent copy of its files.
The cut healed, and `tern status` found nothing wrong. All 20 actors were created again, and both instances confirmed updates. So it was if the first member stayed dead and was declared gone.

**Found by** A tester, on real processes.

**Cause** That of [S7](S7-old-disk-beside-a-bad-one.md): an empty disk, an old one, and a laggard that had not seen it hold more. A copy of the files was looked for only in a cluster of one region, since other regions keep [marks](../witnesses.md).
But the marks are of shards. Nobody witnesses the directory, and an actor that exists never claims its name again.

**Fix** After a cold start the directory [checks itself against every shard](../directory-check.md), and is given the names and the topology that it lacks.

An earlier fix counted a copy of the directory's files as an empty disk in any cluster. It missed a snapshot of the volume, and made a directory wait for an operator after its members had been moved to other file systems together. It is gone.

**Test** `DirectoryLossesTest#soIsASnapshotOfTheVolume` was the marked case. `DirectoryGoesBackTest` has the hosts' side, and `OldStoreIT#aDirectoryThatWentBackIsGivenItsNamesAgain` real processes.
One seed in seven takes the directory back. The planted bugs `G160-…` each remove one part of the fix.

**Cost** After most of the directory's members restart, new plain names wait for a second or two, or for as long as a region is away. Before, declaring that region's member gone was enough.

**Attacked, before the check** On real processes, with two and with three regions of one node, each node in turn was moved to a copy of its files, and new names were granted after each move. With all moved at once the directory waited, and the runbook's word ended that. `tern status` then suggests `tern accept-loss`, which is refused there. The case that first showed the bug was not run again.

**Test of the wait** `DirectoryGoesBackTest#noNameOfTheAbsentRegionIsGivenAwayHoweverLongItIsAway`, and `SitesTest#aPromotionEndsTheWaitsOfTheDirectoryAndOfARegionThatHasRestarted`.
