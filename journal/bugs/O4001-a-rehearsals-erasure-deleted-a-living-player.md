# O4001. An erasure in a rehearsal deleted a living player

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** A rehearsal was restored from Monday's backup, erased an actor, and was backed up into the same folder. The real cluster played on, and was later restored from the backups of Monday and Tuesday. The actor was deleted, and the command exited with 0.

**Cause** Any cluster that had been restored from any given backup was taken for a successor, whose erasures come after all that the backups hold.

**Fix** A rehearsal says that it is one, with `--rehearsal`, and gets a family and a list of its own. `--without-fence` no longer stands for one.

**Test** `SiblingClustersTest#anErasureInARehearsalDeletesNoPlayerWhoHasPlayedOn`.
