# S8. A newer disk that was put back after an unnoticed loss was overwritten, or served another history

**Fixed.** What is left needs two bad disks first, and then logs from before disk format 4 or a window of one fsync. So it is within a limit of [the fault model](../../docs/promises.md#what-no-system-avoids).

**Showed** After a loss such as [S7](S7-old-disk-beside-a-bad-one.md)'s, the right disk came back. If the group had used the same term again, that replica
served `5, 6, 7` where its leader had `5, 26, 27`. If the leader's log began after the disk's end, a snapshot replaced the last copy of 20 confirmed entries.

**Cause** `RaftRpcServer.endIfDiverged` compared just two positions. It saw nothing if their terms were equal, or if the leader's was later in both term and index.

**Fix** A leader sends the last 256 terms of its log, each with its first index and a random id (`TermHistory`), and every replica saves them. A replica whose last applied
entry does not fit that list, or whose log has a term that the leader knows under another id, is kept aside and copied afresh. It takes no entry from a leader before that check.

**Test** Both cases of `NewerDiskPutBackTest`, which were the first to show it, failed without the fix and pass. `TermHistoryTest`.

**Cost** About 12 bytes in each append, the list in each heartbeat, and one more small fsync for each new leader, which nothing waits for. Wire and disk format 4 changed.

The list is saved twice, one file after the other, and is there before a log's first entry. So a log without one is from an older release, and its last term is noted as having no id.
Releases neither run together nor go back, so such a term contradicts any with an id that is not later. In `UnknownTermsTest` a disk of an older release and one with a damaged list were overwritten before this, and are kept.
It costs a second small fsync for each leader, and a disk that loses both files may be kept aside though it is sound.

**Fix, where the terms are unknown** Any number of copies of the list can be damaged, and such a disk looks like that of any follower which has fallen behind. An earlier attempt refused to take it for another history,
since a sound group that restarts with it would wait for an operator. It need not be taken for anything: it is one bad disk. A replica that opens a log with both files damaged keeps its folder aside and begins empty, and so does one
whose leader's list has moved 256 terms past its own. `UnknownTermsTest#orThoughItsCopyIsDamagedToo` failed before, and `aSoundDiskWhoseListsAreBothDamaged…` shows that the group heals by itself.
`LongAbsenceTest` has a sound replica miss 260 elections.

Power cuts alone must then never damage both files. They could: one cut tore the copy, and the next save began with the other file. A file is now written only while the other is whole.
A read that fails is not damage, and is tried again. A group's only member is left as it is, since there is nobody to copy from. A log of disk format 2 or 3 has no list, and gets one as it opens, so those groups open whole.

**Left** Only positions and terms are compared if both histories are from before the lists, or for a term that the disk had heard of within one fsync of stopping. Three disks can stop so in one power cut, so that cannot count as an empty disk.
Either takes two bad disks in one group first.

**Attacked** A cluster of disk format 3, with a laggard, was started on this code, and went through six kills and a move of its group. No disk was kept aside, and all 600 actors were whole.
By reading, a torn or stale `lineage` only loses evidence. A newer disk that was put back beside two old ones was kept, but [a backup did not read it](O40-a-stopped-backup-dropped-the-newer-disk.md).
And a disk of a later term [was elected, and had two sound ones kept aside](O42-a-disk-of-a-later-term-takes-the-group-back.md). Both are mended.

**Attacked on real processes** Only for false alarms. Under load, a group of one member was killed and stopped, grew to three, and restarted whole with a laggard. No disk was kept aside, and none of 1,337 confirmed updates was lost.
A directory of one member on an old disk was kept aside, as it should be. The disks of older releases and damaged lists were only read.

**Found by** The reviewers of `675720e5`.
