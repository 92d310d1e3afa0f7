# O42. A disk of another history won the election, and two sound replicas were kept aside

Fixed. A log whose terms are unknown now counts as an empty disk, and is kept aside.

**Showed** A group has gone on from old disks, as in [S8](S8-a-newer-disk-is-put-back.md), and confirms more. Then a disk is put back whose last term is later than the group's.
It is elected, and both sound replicas are kept aside. The group then serves without what they had confirmed, or waits for `tern accept-loss`. Nothing is deleted.
One split vote was enough to give S8's own tests such a disk, so they could fail by chance.

**Cause** Histories were compared only when a leader sent entries. The guard trusted the furthest log, and a vote went to the later term.

**Fix** Each answer to the guard carries the replica's `History`: the lineage of its log, and an entry that it knows to be committed. If the furthest log has restarted, and lacks such an entry or has used a term again, nobody is admitted on it.
In one history that cannot be. If a majority runs without it, it keeps itself aside, as it does if none of them has ever reached its last term. Otherwise the group waits, and says which members differ.

The guard is the place for this, since it hears every member, while the one voter that a candidate needs may be a laggard. A vote request carries its lineage too, for what is committed after the guard's answers.

**Test** In `NewerDiskPutBackTest`, `…WithALongerLogDoesNotTakeTheGroupBack`, `norDoesItWithTheVoteOfALaggard` and `aGroupThatRestartsWithSuchADisk…` fail without the fix and pass. `ReplicaHistoryTest`.

**Cost** Each answer and vote request carries up to 256 terms of about 12 bytes. Wire format 5. A group that restarts with two histories now waits for an operator whichever is the further, and so does one in which two newer disks are put back beside a third that went on.

**Fix, where the terms are unknown** A disk of an older release, or with one damaged copy of its list, is [told apart too](S8-a-newer-disk-is-put-back.md). One with both copies damaged is kept aside before it answers anyone.
`UnknownTermsTest#norThoughItsCopyIsDamagedToo` failed before that, and passes. That page says what is left.

**Attacked** The fix had brought [a wait that no operator could end](O63-a-power-cut-after-an-accepted-loss.md), which is mended. By reading, a deposed leader's last entries and a lagging lineage are not taken for another history.
The changes to `aGroupThatRestartsWithSuchADisk…`, `ReturningReplicaTest` and `RaftFuzzTest` only add a case or follow the wire format.

**Attacked on real processes** A group that restarted whole, with a laggard, did not wait for an operator. A directory of one member that had gone on from an old disk did not displace the two true members.
A disk of a later term in a group of shards, and unknown terms, were only read.

**Found by** A reviewer who was trying to break a neighbouring fix.
