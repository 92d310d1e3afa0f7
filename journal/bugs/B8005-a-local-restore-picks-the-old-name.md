# B8005. `tern up --restore` picks the name of the backup's own cluster, and is refused

**Fixed.**

**Found by** A chain of restores on real local clusters.

**Showed** Each cluster is backed up, and the next is started on that backup with `tern up --restore`.

| regions | restored | its name |
| --- | --- | --- |
| 2 | | `tern` |
| 2 | as a power cut | `tern-after-2` |
| 1 | actor by actor | `tern-after-3` |
| 1 | refused | `tern-after-3` |

The last says "The new cluster has the name of the old", and asks for another. `tern up` has no option for one. Nothing is lost.

**Cause** `RestoreCommand.settingsAfter` names a cluster by the backup's regions plus its promotions. A restore actor by actor adds regions, but starts the promotions from 0, so the sum can stay the same.
By reading, one promotion and then a restore into one region is enough.

**Fix** The name counts on from the numbers in the backups' own names.

**Test** `RestoreCommandTest`.
