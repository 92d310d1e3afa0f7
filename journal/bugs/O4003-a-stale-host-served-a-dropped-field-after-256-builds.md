# O4003. After 256 builds, a stale host served a field that had been dropped

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** One build moved a value without changing the schema, and the next dropped the old field. After 256 more deploys, a host that had been off since before the move was started. It showed 0 for confirmed gold, and confirmed a deposit into the dropped field.

**Cause** Of the schema before a drop, only the last build may serve. Once all that schema's builds had been forgotten, none was found to be later, so each passed for the last.

**Fix** If the list of builds is full and has none of that schema, no build of it serves.

**Cost** The build that moved the value cannot be gone back to after 256 later ones.

**Test** `SchemaHistoryTest#codeFromBeforeADropIsRefusedThoughItsBuildsAreForgotten`.
