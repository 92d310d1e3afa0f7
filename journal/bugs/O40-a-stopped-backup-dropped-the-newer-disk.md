# O40. A backup of stopped disks dropped the newer disk for old ones of a later term

Partly fixed. It still ends early if no table has that entry. No test shows that.

**Showed** By reading, and then on a real cluster. A region's disks go back, and elect a leader before the other regions stop it. The operator puts back a newer disk, which is kept aside, and follows the runbook.
The old disks reached entry 109 of term 3, and the kept replica, which alone had 60 confirmed updates, entry 103 of term 2. `tern backup --stopped` would have left those out, and a restore cannot be repeated.

**Cause** It compared replicas as an election does, which is right only within one history, and it did not look at kept replicas. It also read each damaged log by itself, though another could fill its gap.

**Fix** Kept replicas are read too, and a log that damage has cut short is mended from the others. A replica is left out only if one that goes further has all that it knows to be committed.
Otherwise the backup holds both histories, and the restore takes each actor's highest version, as it does of two backups. A deposed leader's last entries and what `tern accept-loss` gave up are no history.
If every log is damaged at one entry, a replica goes on from its tables, if they pass their checksums and have applied that entry, and then from the entries that follow in any log.

An entry that is in no log, snapshot or table is on no disk. The backup then ends before it, and says so. Later entries cannot be applied without it: they hold changes to values that it may have written, in any shard of the group.

**Test** `NewerDiskPutBackTest.aBackupOfTheStoppedDisksHasBothHistories`, `StoppedReplicaTest.twoLogsThatAreDamagedInDifferentPlacesMendEachOther` and
`StoppedBackupTest.aNewerDiskIsRestoredThoughTheStoreWentOnFromAnOlderOne` fail without their parts of the fix. On the real cluster the restore had all 60 updates.
`StoppedReplicaTest.logsThatAreAllDamagedAtOneEntryStillGiveAllThatWasConfirmed` fails without the step to the tables. `StoppedReplicasIT` takes that step on RocksDB's.

**Cost** Room for copies of all the replicas of one group at once. An actor that was updated in both histories keeps only one, since they cannot be merged. No format changed.

**Attacked** The step to the tables was run on RocksDB's, also after a restart that had set the damage aside, and gave all that was confirmed.
But real tables reach the disk only when their memory fills or a snapshot is taken, and not at a stop. With the damaged entry among the last few megabytes, no disk had it, and the backup ended before it and said so.
