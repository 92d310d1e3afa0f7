# G110. After a second directory had given way, its actors lived twice

Partly fixed. The region now stops, but another can still be granted those names.

**Showed** The founding region came back, cut off, on a snapshot from before the others had joined, and created 20 actors under unused names. The cut healed, and its directory [gave way](G61-a-second-directory-runs-on.md).
The region served on, since it had confirmed nothing between the snapshot and its return, and no witness missed a mark. Another region then used those names. All 20 lived twice, and both instances confirmed updates.

**Found by** A tester, on real processes.

**Cause** The claims were kept aside with the old directory, and an actor that exists never claims its name again. It is the cause of [S120](S120-a-forgotten-name-was-granted-again.md) too.

**Fix** A second directory shows that the region's disks went back, so the region stops as it does for a witness, and its status says why.
That is so whenever a replica of the directory is found to be of another history, knows only members of its own region, and has heard of others. It does not matter which check found it.
Before the replica is kept aside, the node writes the file `store/directory.ran-apart`. So the stop outlasts a restart, and the deletion of what was kept. A node with no host tells the hosts in `seeds`.

**Test** `OldStoreIT.aRegionThatRanASecondDirectoryStopsAndStaysStopped` and two cases of `OldDirectoryTest` fail without the fix. The tester's script passes, also with a restart after the healing.
`StoreTrustTest` has the word of a node with no host, which was not tried on real processes.

**Cost** The region is down until it has its newest disks or is restored, even if the second directory granted nothing. Disk format 5 has one more file, and wire format 5 one more message.

**Left** The true directory does not learn of those names. Another region that uses one gets a new actor, without the updates that the stopped region had confirmed. Those are only on the stopped region's disks.
`OldDirectoryTest#aNameThatTheSecondDirectoryGrantedIsNotGrantedAgainOnceThatHasGivenWay` is expected to fail. For a name that is used before the healing no fix is possible, as G61 shows.
For later ones there are two leads, and neither was tried. The node could claim each name of the kept replica in the true directory. Or that could reserve all new names for the stopped region, as in S120, but then no region could create an actor with a plain name until the restore.

By reading, the stop is also forgotten if the whole region restarts while every node that has the file is down or emptied. And if only nodes with no host have it, restarted hosts may serve until one of those has told them, which it does five times a second.
