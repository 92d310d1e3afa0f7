# T2001. Two more checks failed in an overloaded run

**Partly fixed.**

**Found by** A whole run of the tests, under a load of up to 260 on 32 cores.

**Showed** `EmptiedMajorityGapsTest#foundersWhoseFoldersVanishUnderThemCountAsEmptied` threw `DirectoryNotEmptyException`. The quick audit left 190 receipts unresolved.

**Cause** The first deleted a folder file by file while its node wrote there. In the second, the audit's own callers stalled for up to 85 s. In the two examples that we read, their questions were reset or never sent. The other 188 were not read.

**Fix** The first now moves the folder away in one step. The audit is unchanged. Standbys make each cluster a third dearer, so the runner now gives a class 3.3 cores in place of 2.5.

**Test** Those two.
