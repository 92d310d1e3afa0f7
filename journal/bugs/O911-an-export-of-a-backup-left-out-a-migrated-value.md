# O911. An export of a backup left out a migrated value

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** `tern export --from` with a later jar printed `{"gold":5}`, with neither `level` nor the `tier` that it is migrated to, and exited with 0.

**Cause** The export knew only the backup's added fields. With none, it printed those of the stored fields that the jar has, and did not load the state.

**Fix** `SchemaHistory.readBy` follows the backup's record to the jar's type, as a deploy would. A jar whose type would lose a stored field is refused, [unless it was deployed](E1108-a-backup-was-not-exported-after-going-back.md). The jar need not have the other types.

**Test** `AddedFieldsTest.aBuildThatWasNeverDeployedReadsABackupWholeOrNotAtAll`, and `StateJsonTest.aBackupIsShownWithWhatALaterJarMigrates`.
