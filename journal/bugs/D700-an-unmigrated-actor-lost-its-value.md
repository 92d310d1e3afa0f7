# D700. An actor that had missed a migration lost its value

**Fixed.** No release had it.

**Showed** By reading. Only `tern check` and `tern upgrade` count the actors that still need [a migration](../migrations.md). A node that was simply started on the build that ends it gave them the new field's initial value. So it did an actor from an older backup.

**Cause** Once the method was gone, nothing said that the new field had ever been computed. The count also overlooked an old field within the recorded initial value of an added field.

**Fix** `AddedFields` notes what each field was migrated from, and a build that cannot compute it refuses a state that lacks it. The way back is a build with both the method and `@Dropped`.
That is a new schema, so it becomes the latest, and `tern migrate` counts by it. The count includes actors that lack a field within which something is migrated.

| option that was not built | why not |
| --- | --- |
| Record a finished count, and admit the build only then | A backup can bring an unmigrated actor afterwards. |
| Refuse a state that holds the dropped field | Ordinary drops leave theirs too, and an old field that was itself added may not be stored. |
| Only go back to the migrating build | That is refused after one more change of the schema. |

**Test** `MigrationTest#anActorThatMissedAMigrationRefusesCallsUntilItIsResumed`, and the three cases after it.
