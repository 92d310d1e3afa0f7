# E1108. After going back a build, a backup was not exported with the running jar

**Fixed.** No release had it.

**Found by** A trial of the fixes of deploys, from outside.

**Showed** `tern export --from` refused the jar for lacking a later build's field, and asked for that very jar.

**Cause** The fix of O911 compared the jar with the latest schema, and knew nothing of going back.

**Fix** A build that the cluster may go back to is taken. What a later one has saved is shown whole, [by the record](C1001-the-feed-dropped-a-new-field-for-good.md).

**Test** `StateJsonTest.andWholeByABuildThatTheClusterWentBackTo`.
