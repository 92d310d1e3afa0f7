# T2001. Two more checks failed in an overloaded run

**Partly fixed.**

**Found by** A whole run of the tests, under a load of up to 260 on 32 cores.

**Showed** `EmptiedMajorityGapsTest#foundersWhoseFoldersVanishUnderThemCountAsEmptied` threw `DirectoryNotEmptyException`. The quick audit left 190 receipts unresolved.

**Cause** The first deleted a folder file by file while its node wrote there. In the second, the audit's own callers stalled for up to 85 s. In the two examples that we read, their questions were reset or never sent. The other 188 were not read.

**Fix** The first now moves the folder away in one step. The audit is unchanged, but now has its pool to itself. Standbys make each cluster a third dearer, so the runner gives a class 4 cores in place of 2.5.

**Seen again** In a whole run with nothing beside it, on a machine that lost up to 23% of its time to its host, the audit failed in the same way. Its callers stalled for 68 s. Beside only the tests in virtual time, it met every rule, with no late answer.
In that run `EmptyDisksIT#onceAnotherRegionHasJoinedARestoreIntoThatEndsTheWait` also waited 90 s in vain for a replica of the directory in a new region. The logs show that Oregon had its replica, and that the directory's leader was then retired. The test's set-up took only a follower for a replica, so Oregon had probably been elected; elections are not logged. It now takes a leader too. Nobody else has checked that change.

**Test** Those two.
