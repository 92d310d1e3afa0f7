# U124. A backup of stopped disks raised their format

**Showed** A stopped cluster of disk format 4 was backed up with this release's command. Its nodes then refused their own folders, as being of format 5.

**Found by** A tester, by reading, and another on real processes.

**Cause** The command opened each folder as a node does, which marks it.

**Fix** It checks the format, and leaves the mark alone.

**Test** `DataFolderTest.aBackupOfStoppedDisksLeavesAnOlderReleasesFolderInItsFormat`. It was written with the fix, and not run without it. The tester's script now passes.

**Cost** None.

**Attacked on real processes** Three nodes of disk format 4 were backed up with this release, once after a kill under load and once after a stop. No file in their folders changed, and their own release started on them both times, with all of 1,405 confirmed calls. Those backups were not restored.
