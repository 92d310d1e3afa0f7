# D122. If the build that moves a value has an earlier schema, the wrong build outlasts the drop

**Showed** A build adds a field. The next moves gold to coins and lacks that field again, so it has the schema of the first. After the gold is dropped, the build from before the move may serve, and the one that moved it may not.
As in [D120](D120-an-initial-value-hid-the-build-before-a-drop.md), what the former confirms would be lost. This was shown on the history alone, and not on real processes.

**Found by** a developer, while mending D120.

**Cause** `SchemaHistory.leavesBehind` spares the last schema but one, and a schema that comes back keeps its first place.

**Fix** It spares the schema of the build that was recorded last before the first of the latest schema. A history whose builds do not reach back so far goes by its schemas, as before.

**Test** `SchemaHistoryTest#andOneThatGoesBackToAnEarlierSchema` failed before.

**Cost** None.

The case's second field is now called `opals`, where it was `gems`, since the refusal names only the first dropped field and the case asks for `gold`. Another has checked that by reading: the builds and both assertions are as they were, and without the fix the build before the move meets no objection, whatever its field is called.

**Attacked on real processes** Its own case holds, but two other histories lost a confirmed update. If the move was taken back with old code built again, and then rolled forward from its own jar, the drop spared the old code and stopped the hosts of the move; before this fix it did neither. And if the drop was the first build on this release of Tern, code from before the move was admitted once it was compiled again. Those are [D160](D160-a-drop-after-going-back-spared-the-wrong-build.md) and [D161](D161-old-code-was-admitted-after-an-upgrade-of-tern.md).
