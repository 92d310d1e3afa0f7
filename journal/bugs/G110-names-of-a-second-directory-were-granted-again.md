# G110. After a second directory had given way, its actors lived twice

**Fixed,** also for a region that [was left alone](../remedies.md#a-region-that-was-left-alone).

A second region joins only once the first [lists it](../remedies.md), so old disks wait for it. What this page calls left takes the configuration going back too, which is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids).

**Showed** The founding region came back, cut off, on a snapshot from before the others had joined, and created 20 actors under unused names. The cut healed, and its directory [gave way](G61-a-second-directory-runs-on.md).
The region served on, since it had confirmed nothing between the snapshot and its return, and no witness missed a mark. Another region then used those names. All 20 lived twice, and both instances confirmed updates.

**Found by** A tester, on real processes.

**Cause** The claims were kept aside with the old directory, and an actor that exists never claims its name again. It is the cause of [S120](S120-a-forgotten-name-was-granted-again.md) too.

**Fix** A second directory shows that the region's disks went back, so the region stops as it does for a witness, and its status says why.
That is so whenever a replica of the directory is found to be of another history, knows only members of its own region, and has heard of others. It does not matter which check found it.
Before the replica is kept aside, the node writes the file `store/directory.ran-apart`. So the stop outlasts a restart, and the deletion of what was kept. A node with no host tells the hosts in `seeds`.

Such a node then reads a copy of the replica that it has kept, and claims each of its names in the true directory (`ForkedDirectoryClaims`). Only the answer of a leader whose members are in several regions counts.
A claim wins only over nothing, so it does so again at each start. Those actors are then out of reach with their region, and no other creates them.

**Test** `OldStoreIT.aRegionThatRanASecondDirectoryStopsAndStaysStopped` and two cases of `OldDirectoryTest` fail without the fix. The tester's script passes, also with a restart after the healing.
`aNameThatTheSecondDirectoryGrantedIsNotGrantedAgainOnceThatHasGivenWay` and its two siblings fail without the claims. `OldStoreIT.noOtherRegionCreatesItsActorsAnew` has them on real processes. In one such run the region was then restored from its stopped disk, and its actor came back with its update.
`RollbackStateTest` has the word of a node with no host, which was not tried on real processes.

**Cost** The region is down until it has its newest disks or is restored, even if the second directory granted nothing. Disk format 5 has one more file, and wire format 5 one more message. Each such node needs room for a copy of the kept replica, and sends all its names to the true directory, 128 KiB at a time.

**Attacked** A reader suspected that the stop hits a sound region: one node grows to three, a region joins, and the first node returns on its first disk. In the simulator it does not, if that node's `store.seeds` name the others or it hears from them as it starts.
If neither is so, it does lead a second directory, and the region stops though its other two disks are sound. Nothing tells the region which names that granted, or to whom, so the stop stays. Three cases of `OldFounderTest` show that it goes on, and one that it stops. They also found [G150](G150-a-second-directory-was-never-told.md).

**Left** Only disks from before any other region joined, since later ones [grant nothing](../directory-check.md). A name that another region uses before the claims have arrived is granted to it, and its actor lacks the updates that the stopped region had confirmed. Before the healing the true directory cannot know better, so no fix is possible.
`OldDirectoryTest#butBeforeTheCutHasHealedBothGrantItAndThenTheTrueOneStands` shows it. After the healing the claims take a few seconds, and longer for millions of names. They are not made if the region's nodes are stopped first.

By reading, the stop is also forgotten if the whole region restarts while every node that has the file is down or emptied. And if only nodes with no host have it, restarted hosts may serve until one of those has told them, which it does five times a second.

**Attacked again** On real processes, all three nodes of a region came back cut off on disks from before two joins, and granted 20 names. After the healing each had the file and refused, none served in the 10 s after a restart, and their disks gave a backup. The claims were checked only by reading.
