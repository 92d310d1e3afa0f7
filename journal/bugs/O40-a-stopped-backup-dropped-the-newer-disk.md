# O40. A backup of stopped disks dropped the newer disk for old ones of a later term

**Fixed.** A standby has the entry that is damaged in every log, and the region is promoted. With no standby it is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids).

**Showed** By reading, and then on a real cluster. A region's disks go back, and elect a leader before the other regions stop it. The operator puts back a newer disk, which is kept aside, and follows the runbook.
The old disks reached entry 109 of term 3, and the kept replica, which alone had 60 confirmed updates, entry 103 of term 2. `tern backup --stopped` would have left those out, and a restore cannot be repeated.

**Cause** It compared replicas as an election does, which is right only within one history, and it did not look at kept replicas. It also read each damaged log by itself, though another could fill its gap.

**Fix** Kept replicas are read too, and a log that damage has cut short is mended from the others. A replica is left out only if one that goes further has all that it knows to be committed.
Otherwise the backup holds both histories, and the restore takes each actor's highest version, as it does of two backups. A deposed leader's last entries and what `tern accept-loss` gave up are no history.
If every log is damaged at one entry, a replica goes on from its tables, if they pass their checksums and have applied that entry, and then from the entries that follow in any log.

A node that is stopped saves its tables, so they then have every entry that it has applied.

**Left** After a crash, an entry may be in no sound log, snapshot or table, and so on no disk. The backup then ends before it, and says so. Later entries hold changes to values that it may have written, so they are left out too.
`StoppedReplicaTest#anEntryThatIsOnNoDiskEndsTheHistoryBeforeItAndThatIsKnown` shows it.

**Test** `NewerDiskPutBackTest.aBackupOfTheStoppedDisksHasBothHistories`, `StoppedReplicaTest.twoLogsThatAreDamagedInDifferentPlacesMendEachOther` and
`StoppedBackupTest.aNewerDiskIsRestoredThoughTheStoreWentOnFromAnOlderOne` fail without their parts of the fix. On the real cluster the restore had all 60 updates.
`StoppedReplicaTest.logsThatAreAllDamagedAtOneEntryStillGiveAllThatWasConfirmed` fails without the step to the tables. `StoppedReplicasIT` takes that step on RocksDB's, and its second case fails unless a stop saves them.

**Cost** Room for copies of all the replicas of one group at once. An actor that was updated in both histories keeps only one, since they cannot be merged. A stop takes as much longer as it takes to write the tables that are in memory. No format changed.

**Attacked** The step to the tables was run on RocksDB's, also after a restart that had set the damage aside, and gave all that was confirmed.
But real tables reached the disk only when their memory filled or a snapshot was taken, and not yet at a stop. With the damaged entry among the last few megabytes, no disk had it, and the backup ended before it and said so.

**Attacked on real processes** Nodes were stopped under load and started again, and no confirmed update was lost. A backup of three stopped disks was then called sound, but was not restored. Damaged logs, and a stop on a full disk, were not tried.

**Found by** A reviewer who was trying to break a neighbouring fix.
