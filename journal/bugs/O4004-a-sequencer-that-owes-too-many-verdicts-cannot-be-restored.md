# O4004. A sequencer that owes over 64 MiB of verdicts cannot be restored

**Open.**

**Found by** A reading of the restore, and then a test in virtual time. It has not been shown on real processes.

**Showed** Three regions sent updates with large results to one sequencer, and heard nothing back. A backup of its region then held 68 MB of their verdicts. The restore failed as it sent that actor, so it cannot end with that backup. One from before or after the backlog serves.

**Takes** four regions or more, of which three have each nearly 24 MiB of one actor's verdicts to take at the moment of the backup.

**Cause** `ShardBackup.handover` puts an actor's whole outbox in one message, which may have 64 MiB. A leave waits until less is owed, and a backup cannot.

**Left to try** No fix has been built.

| option | what it takes |
| --- | --- |
| Send the verdicts ahead, in pages | A new kind of parcel on the wire, and a sequencer that finds them when it is installed. |
| Leave out those of lost regions | It mends only a new cluster, and the replay of a stopped disk's journal needs them. |
| Bound what a sequencer owes all regions together | Regions that are cut off would then hold up the others' updates, and it mends no backup that has been taken. |

**Test** `OwedVerdictsTest` is marked as expected to fail.
