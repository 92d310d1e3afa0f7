# S7. An old disk beside an empty, damaged or old one lost in silence what the laggard lacked

**Fixed** for machines that have not rebooted, whose [memory shows the old disk](../remedies.md). The rest is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids).

**Showed** `second` was confirmed, and a later confirmed read gave `["first"]`, while `tern status` found nothing wrong.

**Cause** The guard took a restarted disk that looked sound for a witness.

**Fix** In part. Once a second each member asks the others for a committed entry that they have on disk, and saves the answers (`PeerCommitFile`). A restarted member whose log ends before any sighting of it is an old copy, and counts as an emptied disk until it has caught up. So two bad disks wait for an operator, and one still heals by itself.

A copy that is newer than the last sighting looks sound, and the group goes on from it. In a cluster of several regions its shards are then [checked against their marks](../witnesses.md), and the region stops if it lacks one.
If it can ask no other region, it waits for an operator. So the strict rule holds there, with the marks standing for the operator's word, and one bad disk beside restarts still heals by itself.
That holds for groups of shards. The directory has no marks, and is checked against the shards instead: see [G160](G160-the-directory-went-back-in-silence.md).

**In a cluster of one region, a copy of a disk's files is known for one,** however recent it is. Each replica notes when an empty file of its own was created, and a copy of that file is created later (`CopiedFolderCheck`). Such a replica counts as emptied until it has caught up.
So one copy heals by itself, and a copy beside an empty, damaged, gone or copied disk waits.

**Still open, in a cluster of one region:** a recent snapshot of the whole volume, beside a disk that is empty, old or declared gone. So is a copy that leaves that file's time as it was: one written over the old files, or one that keeps times on a file system that has no time of creation.
Take two runs. In the first, A and B confirm an entry that C lacks; then A is emptied, B is put back to before it, and all restart. In the second that entry is never made, A is emptied, and all restart.
The three disks are the same, bit for bit, so no rule can wait in the first and go on in the second. The second is one lost disk and a power cut, after which a node must catch up by itself.
With A put back too, in place of emptied, the second run is a power cut alone.

**Tried:** to wait for `tern accept-loss` in both runs. With that rule 126 of 300 store seeds failed, as did five of the six cases in `OldDisksTest`. Their demand is that of the design: one bad disk beside restarts heals with no operator.
`OneRegionIT` and `EmptyDisksIT` ask the same of real processes. So for a snapshot of a volume the two demands cannot both be met, and Tern keeps the one that a single lost disk puts to it. That much is a choice; for two such snapshots there is none.

**Test** In `SilentLossesTest`, `aDamagedDiskThatWasAhead…` and `aLaggardStopsTwoDisks…` fail without the fix and pass with it, and `aLaggardStopsADiskThatIsOlderThanItselfBeside…` is new. The two cases `aRecentSnapshotBeside…` put back a snapshot of the volume, and show the loss, under a new cold start. `anEmptyDiskStopsACopyOfTheFilesAndALaggard` and `aCopyOfTheFilesBesideAGoneMember…` are the same with a copy of the files, and fail without `CopiedFolderCheck`. The first case, on real processes, now waits, and says why. The marks have the tests of [K7](K7-disks-that-go-back-together.md). `OldDisksTest.noStormMakesASoundDiskLookOld` guards the other side; in 1,500 longer runs of its kind no sound disk was called old.

**Cost** Two bad disks of which one is old now wait for `tern accept-loss` even if the third has everything, as two empty ones always did. In a cluster of several regions that is refused, so unless a newer disk is put back the region must be restored (S9). Two tests that expected two old disks to heal unaided now expect the wait, and then that nothing is lost. A busy replica asks two more questions and syncs one more small file each second; an idle one does neither. `ReplicaStatus` has one more field at its end, which older nodes overlook.
In a cluster of one region, move data to other disks one node at a time: if most of a group starts on copies, it waits for `tern accept-loss`, which then gives up nothing. Each replica has two more small files (disk format 5).

**Attacked** On real processes, the audit's `disks` passed, and `./tern promises disks` lost nothing and healed with no operator. A sighting that no log reached was overlooked, which is [S20](S20-sighting-beyond-every-log.md). By reading, no clock enters a sighting, and older nodes and disks misread nothing. Also by reading, and not shown: a follower that has applied a new leader's entries before its disk has dropped a deposed one's, and crashes between dropping those and writing the new, may be taken for old. It then counts as an empty disk until it has caught up.

`CopiedFolderCheck` was attacked by reading. A crash, a power cut, a rename, a change of owner and a disk of an older format do not pass for a copy. Where no time of creation is kept, the time of the last write stands for it, so to touch the files of most members makes a group wait.
So does a move of them all to other file systems, or overlayfs copying them up; `aGroupThatStartsOnFreshCopies…` shows that it says so, and that nothing is then lost. No such file system was tried.
The two runs above cannot be told apart, so that argument holds. It shows that a fix must make one lost disk and a power cut wait for an operator, and not that there is none.

**Found by** The reviewers of `675720e5`.
