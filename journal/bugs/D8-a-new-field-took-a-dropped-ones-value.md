# D8. A new field whose id equalled that of a dropped field took over its value

**Showed** `wonFee` held 5,000 and was dropped, `epicOre` was added, and the player had 5,000 ore.

**Cause** A field is stored under 24 bits of its name's hash, and dropped names were compared only as text.

**Fix** The schema check compares the id of each new field with those of the dropped names.

**Test** `ChangedByABuildTest`, which failed before the fix, and `SchemaHistoryTest`.

**Cost** One pair of names in 16 million is refused.

**Attacked** By reading. Nothing was found.

**Found by** The reviewers of `675720e5`.
