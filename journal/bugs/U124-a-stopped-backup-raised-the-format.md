# U124. A backup of stopped disks raised their format

**Showed** A stopped cluster of disk format 4 was backed up with this release's command. Its nodes then refused their own folders, as being of format 5.

**Found by** A tester, by reading, and another on real processes.

**Cause** The command opened each folder as a node does, which marks it.

**Fix** It checks the format, and leaves the mark alone.

**Test** `DataFolderTest.aBackupOfStoppedDisksLeavesAnOlderReleasesFolderInItsFormat`. It was written with the fix, and not run without it. The tester's script now passes.

**Cost** None.
