# D120. A changed initial value hid which build came before a drop, and a confirmed update was lost

**Showed** A build moved gold to coins, and set an unrelated initial value back to what it once was. The next dropped the gold. Going back to the build from before the move was admitted, and what it confirmed was gone under the latest.
In the rollout of the drop, hosts of the build that moved the gold gave up their shards. Any new initial value did the same after an upgrade from an earlier release.

**Found by** a tester, on real processes.

**Cause** The fix of [D113](D113-a-new-initial-value-changed-stored-actors.md) put initial values into the fingerprint. The build then passed for an earlier schema, and another counted as the one just before the drop.

**Fix** The schema still holds initial values, but its fingerprint leaves them out. Such a build changes only code, as it did before, and its jars tell it from the others. A restore compares the initial values of two schemas that have one fingerprint.
[D122](D122-a-build-that-moves-a-value-has-an-earlier-schema.md) is an older way to the same loss.

**Test** `SchemaHistoryTest#aBuildThatSetsAnInitialValueBack*` and `#soIsOneThatChangesAnInitialValue*`, which failed before the fix.

**Cost** The history keeps the initial values of the first build that had the latest fingerprint. A restore compares those, and not what a later build changed them to.

**Attacked on real processes** Initial values were changed and set back before, at and after a drop, in one history with [D122](D122-a-build-that-moves-a-value-has-an-earlier-schema.md)'s case. Both builds from before the move were refused, and so was a new initial value of an added field. Nothing was lost. A restore was not tried.
