# KN36. `DamagedDiskTest` now and then damaged a file that was not there

**Fixed.** The fault was the test's. [T15](T15-two-tests-failed-on-busy-cores.md) had guessed another cause.

**Found by** A whole run of the tests on busy cores.

**Showed** `#theScrubberMendsASnapshotAndATermFileWhileTheReplicaServes` ended with an `EOFException` as it flipped a bit.

**Cause** A member that is admitted after the first election learns the term from the others, and writes no `ballot` until the term or its vote changes. That is safe, since a replica
never votes in the term that it resumes in. The test always damaged the first member's ballot, and opening a missing file made an empty one. With that member started 0.3 to 3.6 s late, it had no ballot in 4 runs of 12.

**Fix** The victim is the first member that has a ballot. Two always do. The four damages and all that is demanded are unchanged, and `flipBit` names a missing file.
Writing a ballot at every start was weighed and left: it would add a write to a start on a full disk, and nothing needs it.

**Test** That case.

**Checked by another** By reading. It is as strict.

`SetAsideFilesTest` failed once as it copied a missing ballot, and now keeps one only where there is one. Nobody else has checked that change.
