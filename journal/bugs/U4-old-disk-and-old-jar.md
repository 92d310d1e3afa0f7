# U4. A node that came back with an old disk and an old jar confirmed updates that were then dropped

**Fixed.** What the count missed was [E8006](E8006-a-rollout-dropped-confirmed-values.md).

A build that drops a field is refused while an actor holds a value in it: see [counting drops](../counting-drops.md).

**Showed** Two releases moved `gold` to `coins` and dropped `gold`, while one node was away. It came back on its old jar, and confirmed earnings into `gold`, which the next build never read.

**Cause** A note on the disk admitted the build that the node last served with, however old. Nor was a running host ever judged again.

**Fix** Every admitted host is judged whenever the record of schemas changes, and before it takes a shard. If its build uses a dropped field, lacks another, and is not the one
just before the latest, it gives up its shards for good and says why. The note stays. Without it, a power cut in the middle of an upgrade that has no way back would keep
every old node down, and a host already refuses each actor for which the other conflicts matter.

A region that is cut off hears of no release, so the drop waits for it instead. Each coordinator records in the topology whether all its hosts run the last build.
A build that drops a field is not recorded, and so does not serve, until every region has said that they do.

**Test** `LongAbsentBuildTest`: a node that restarts, one that was only cut off, and a rollout that must go on. The first two failed without the fix. The first case, on real nodes, now passes.
`aFieldIsNotDroppedWhileARegionThatIsCutOffMayStillConfirmIntoIt` and `norWhileOneHostOfAnotherRegionHasGoneBack` failed without the wait. The first is the former marked case: it now goes on
through the release that the east had skipped, and the earning is kept.

**Cost** Nodes that are two schemas behind stop hosting even if the dropped field and the new one are unrelated.
A node on a build that drops a field waits, and says for which regions, until the last rollout is finished everywhere. Each rollout changes the topology once more for each region.
Disk format 5 and backup format 4 hold the list of those regions, and a heartbeat has one more byte.

**Attacked** A build was stopped only if it also lacked a field of the same class, so one whose value had moved to another actor served on. Now it is enough that it uses a dropped field and is two schemas behind, and going back to such a build is refused.
`LongAbsentBuildTest#norOneWhoseValueHasLeftItsActor` and a case of `SchemaHistoryTest` failed before that. It costs more hosts their shards when rollouts overlap, or when a drop follows a going back. [D21](D21-old-build-with-the-same-schema.md) was left, and has been mended since.

**Attacked again** That mend was read, and nothing was found. `LongAbsentBuildTest` now expects the name of the dropped field in place of the new one, and asserts all else as before.

**Attacked a third time** The first case still lost updates if the node came back while its region was cut off: [U60](U60-an-old-build-in-an-up-to-date-region.md), which is mended.
By reading, the rewritten case is as strict about the earning as the marked one. It no longer asks the east to serve after skipping a release, but to refuse and say why.

**Found by** The reviewers of `675720e5`.

**Test of the count** `LongAbsentBuildTest#aFieldIsNotDroppedWhileAnActorHoldsAValueThatWasNeverMoved`, which was expected to fail before.
