# G160. In a cluster of several regions the directory went back in silence, and actors lived twice

**Showed** Three regions had three nodes each. One region was cut off, and another first used 20 names. Then one member of the directory lost its disk, and a second came back on a recent copy of its files.
The cut healed, and `tern status` found nothing wrong. All 20 actors were created again, and both instances confirmed updates. So it was if the first member stayed dead and was declared gone.

**Found by** A tester, on real processes.

**Cause** That of [S7](S7-old-disk-beside-a-bad-one.md): an empty disk, an old one, and a laggard that had not seen it hold more. A copy of the files was looked for only in a cluster of one region, since other regions keep [marks](../witnesses.md).
But the marks are of shards. Nobody witnesses the directory, and an actor that exists never claims its name again.

**Fix** In part. A copy of the directory's files counts as an empty disk in any cluster, until it has caught up. One such copy heals by itself. Beside an empty, damaged, gone or copied disk the directory waits.
`tern accept-loss` is refused there, so [the ways out](../../docs/operating/runbooks.md#terndirectoryhasnoleader) are a newer disk, an operator's word that a copy is the latest, or a restore into a new cluster.

**Test** In `DirectoryLossesTest`, `aCopyOfTheFilesBeside…` and `itWaitsBesideAMember…` fail without the fix. `freshCopiesWait…` takes the second way out, and `oneCopyBesideRestarts…` holds what must not wait.
On real processes the directory now waits, beside the empty disk and beside the gone member, and no actor forks. 2,000 fresh store seeds passed.

**Still open** A snapshot of the whole volume passes for the original, and so does a copy that is written over the old files. It may be of any age since the third member fell behind.
Beside an empty, gone or second such disk, claims are then lost and actors fork. By reading, so can changes of the topology be lost, and with two regions it is enough that the one with most members goes back while the other's is behind.
`soDoesASnapshotOfTheVolume` is marked.

S7's two runs show that the directory's own disks cannot tell this from one lost disk and a restart, after which it must heal by itself. That is no proof that nothing can.

**Left to try** Hosts could keep the term and index of the newest claim that they acted on, and the directory could answer only once it holds those of every region. That changes the wire and the shards' records, and nothing of it has been built.

**Cost** If most of the directory's members start on copies, or one does beside a lost disk, no plain name is first used, no region joins or leaves, and no new build starts, until an operator acts.
With two regions that is so when the nodes of the one with most members are all moved to other file systems at once. Move them one at a time.

**Attacked** On real processes, with two and with three regions of one node, each node in turn was moved to a copy of its files, and new names were granted after each move. With all moved at once the directory waited, and the runbook's word ended that. `tern status` then suggests `tern accept-loss`, which is refused there. The case that first showed the bug was not run again.
