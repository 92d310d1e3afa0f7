# V1003. Two small files missing on one disk stop a region

**Fixed.**

**Found by** A test of the core from outside. The cause is from reading.

**Class** crash or hang. Nothing is lost, but the region serves nothing until an operator acts, and the advice that it gives is wrong.

**Promise** docs/promises.md, the fault model's "One bad disk": one disk of three "may be lost, damaged or put back", even during a power cut (P.confirm.4, P.confirm.16).

**Takes** a region of three whose nodes are all killed. One disk comes back without `store/shards-0/lineage` and `lineage-copy`. The other two are sound. That is unusual damage (a file system's repair, a partial copy); the files were removed by hand.

**Expected** that replica is kept aside and copied afresh, as it is when both files are garbled.

**Got** no leader in 90 s. All three say that one "is of another history", that "each may hold confirmed updates that the other lacks", and to stop the region, back up its disks and restore it. Emptying the one disk brings the region back with all its data.

**Cause** (under `runtime/store-raft/src/main/java/dev/tern/store/raft/group`): `TermHistoryFile.java` takes a log with neither file for one of an older release, and gives its last term the id 0. `TermHistory.java` has that contradict the same term on the sound disks, so `MemberHistories.java` admits nobody. The replica writes the made-up list to disk, so by reading a restart does not help.

**Fix** The disk alone cannot say which release wrote it, since other small files may be missing too. The members can. If a made-up list is in conflict with one of a majority that has real lists, its replica is kept aside and copied afresh, as one with garbled lists is.

**Cost** A disk of format 3 that really is of another history is now kept aside in a restart of all, where the group waited. It already was if the others ran.

**Test** `UnknownTermsTest#soIsOneWhoseListsAreBothMissing`.
