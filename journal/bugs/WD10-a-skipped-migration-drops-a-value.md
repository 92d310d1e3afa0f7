# WD10. A cluster that skips a migrating build loses the old value

**Fixed.** What the count missed was [E8006](E8006-a-rollout-dropped-confirmed-values.md).

**Found by** A reading of Tern's defaults and documents.

**Showed** Only a cluster that has run the build with `@MigratedFrom` knows that the dropped field fed the new one. Any other gives every actor the initial value.

**Fix** Step 3 of a migration now writes `@Dropped(migrated = "level")`. A cluster or backup whose schema still has that as an ordinary field refuses the build.

A plain `@Dropped("level")` is [refused while any actor holds a value](../counting-drops.md). Only `discarded` gives values up.

**Test** `EarlierBuildTest#aClusterCannotSkipAMigration`, and `DroppedValuesTest#aClusterThatHasSkippedAMigrationFindsItsOldField`.
