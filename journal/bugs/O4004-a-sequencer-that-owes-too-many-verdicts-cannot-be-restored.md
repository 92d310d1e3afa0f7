# O4004. A sequencer that owed over 64 MiB of verdicts could not be restored

**Fixed.**

**Found by** A reading of the restore, and then a test in virtual time. It has not been run on real processes.

**Showed** Three regions sent updates with large results to one sequencer, and heard nothing back. A backup of its region then held 68 MB of their verdicts. The restore failed as it sent that actor, so it could not end with that backup.

**Cause** `ShardBackup.handover` puts an actor's whole outbox in one message, which may have 64 MiB. A leave waits until less is owed, and a backup cannot.

**Fix** Of an outbox of over 32 MiB, a restore sends the verdicts and versions without their results and reasons.

| option that was not built | why not |
| --- | --- |
| Send the verdicts ahead, in pages | It needs a new kind of parcel on the wire, and a sequencer that finds them when it is installed. |
| Leave out those of lost regions | It mends only a new cluster, and the replay of a stopped disk's journal needs them. |
| Bound what a sequencer owes all regions together | Regions that are cut off would hold up the others' updates, and it mends no backup that has been taken. |

**Cost** The callers of those updates are told that each was confirmed or rejected, but not its result.

**Test** `OwedVerdictsTest#itIsRestored` failed before. `#andTheSurvivorsHearThatEachUpdateWasConfirmed` guards the other side.
