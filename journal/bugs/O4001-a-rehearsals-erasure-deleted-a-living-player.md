# O4001. An erasure in a rehearsal deleted a living player

**Partly fixed.** The erasures of a rehearsal of the latest backup are still heeded. No test can demand otherwise, since such a rehearsal leaves the same files as a real successor.

**Found by** A test of the operator's tools from outside.

**Showed** A rehearsal was restored from Monday's backup, erased an actor, and was backed up into the same folder. The real cluster played on, and was later restored from the backups of Monday and Tuesday. The actor was deleted, and the command exited with 0.

**Cause** Any cluster that had been restored from any given backup was taken for a successor, whose erasures come after all that the backups hold.

**Fix** If a given backup is later than those which such a cluster went on from, and that cluster has erased anything, the restore is refused before it changes anything. The operator moves a rehearsal's backups away, or has the erasures heeded with `--accept-data-loss`.
To ignore them would bring erased actors back, for a real successor of Monday's backup leaves the very same files.

A rehearsal of the latest given backup is still heeded. It is a successor in everything that is stored, and the manual says to keep its backups apart.

**Cost** The operator is also asked if he gives an ancestor and a descendant of the cluster that erased. The dates of the backups decide whether he is asked.

**Test** `SiblingClustersTest#anErasureInARehearsalDeletesNoPlayerWhoHasPlayedOn`.
