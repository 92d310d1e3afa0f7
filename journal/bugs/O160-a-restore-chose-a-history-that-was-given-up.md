# O160. After an accepted loss, a restore preferred an older backup

**Fixed.**

**Showed** A backup was taken, a loss accepted, three updates confirmed, and a second backup taken. Restored from both, the actor had the updates that were given up, and lacked the three. The exit code was 0.

**Found by** a tester, on real processes.

**Cause** Of two states the restore takes the higher version, and an accepted loss takes versions back.

**Fix** A restore no longer ranks backups. Two that hold the same region are refused, unless the operator names one with `--newer`, and that one wins whatever its versions.
Stopped disks are of no known age, so against them a shard's count of accepted losses decides, and then the version.

An earlier fix looked for a version that fell while its shard's clock rose. It missed a store that had not yet run for as long as it lost.

**Test** `GivenUpHistoryTest`.
