# WD10. A cluster that skips a migrating build loses the old value

**Partly fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** Only a cluster that has run the build with `@MigratedFrom` knows that the dropped field fed the new one. Any other gives every actor the initial value.

**Fix** Step 3 of a migration now writes `@Dropped(migrated = "level")`. A cluster or backup whose schema still has that as an ordinary field refuses the build.

**Left** A plain `@Dropped("level")`, as the last release's manual had it. That is also how to give a field up, so nothing tells the two apart. To refuse every build that both drops and adds a field would refuse ordinary use.

**Test** `EarlierBuildTest#aClusterCannotSkipAMigration`.
