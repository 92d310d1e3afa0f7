# D21. An old build served on if the release that moved its value changed no schema

It was what was left of [U4](U4-old-disk-and-old-jar.md).

**Showed** An actor has both `gold` and `coins`. One release changes only code, and moves the gold to the coins. The next drops `gold`.
A node that missed both came back on its old jar, and turned ready. What it then confirmed into `gold` was never read again.

**Cause** The cluster recorded schemas, and not code. That node's schema is the one just before the latest, which must serve on, or no drop could be rolled out node by node.

**Fix** The topology records each build by its schema and the digest of its files, before it first serves. Of the builds that use a dropped field, only the last one recorded serves on.

**Test** `LongAbsentBuildTest#norOneWhoseValueHasMovedToAFieldThatItHas` failed before; it now gives the moving release a digest, as a real node does. Two more cases cover an empty disk, and the rollout that must go on.

**Cost** A release that changes only code waits for the directory, so it cannot be started in a region that is cut off. Nor can the first start on this release of Tern.
A drop stops the hosts whose jars are not the last recorded: after a going back, or if each node's jar was built apart. `tern check` knows only schemas, and does not foresee that.
The topology has a new part, behind a flag, so older disks and backups are still read.

**Attacked** Old code in jars that were built again got round the check: [U42](U42-old-code-built-again-passed-for-new.md). Three regions on disks of format 3 started on this release, and kept their data.
A restore into a new cluster did not take over the backup's list of builds, so it admitted the release from before the move. Now it takes the list, and is refused under such a build.
`SchemaHistoryTest.aRestoredClusterKnowsWhichBuildMovedAValue` failed before that.
A new cluster that had already run every build of the backup, in another order, kept its own. It then took the release from before the move for the last, and let it serve beside the drop.
The backup's order now holds. `SchemaHistoryTest.theBackupsOrderOfBuildsHolds…` failed before that.

**Found by** A developer, while mending a neighbouring bug.

**Test of what is left** `LongAbsentBuildTest#aCutOffRegionServesWithAReleaseThatChangesOnlyCode` is marked as expected to fail. Its nodes wait for the directory, and refuse calls.
