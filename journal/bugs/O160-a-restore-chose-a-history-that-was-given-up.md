# O160. After an accepted loss, a restore preferred an older backup

**Partly fixed.**

**Showed** A backup was taken, a loss accepted, three updates confirmed, and a second backup taken. Restored from both, the actor had the updates that were given up, and lacked the three. The exit code was 0.

**Found by** a tester, on real processes.

**Cause** Of two states the restore takes the higher version, and an accepted loss takes versions back.

**Fix** A backup notes for each shard how many losses it had accepted, and that counts before the version.

A store that goes back with all its witnesses, as when every file `marks` is deleted, counts no loss. `RivalHistories` has a restore refused if the backup with the later clock of a shard has the lower version of an actor. For that, backups that share a region are read once more.

**Left** Until the store has run for as long as it lost, its backup holds just what an earlier one of the other history could. Only their dates differ, and no restore goes by those. `GivenUpHistoryTest#evenIfItHasNotYetRunForAsLongAgain` is expected to fail.
Backups of stopped disks and of earlier releases are not compared, since their clocks were not saved.

**Test** The other cases of `GivenUpHistoryTest` fail without the fix. The script that found it passed afterwards.

**Cost** One more row in the backup of such a shard. Backups of earlier releases lack it.

**Attacked** On real processes, the first case was repeated with the second backup taken from stopped disks, and the restore had the three later updates. A history that was given up could win by generation if the actor had moved in it, but `tern accept-loss` refused that cluster of two regions.
