# U902. A resting copy missed a drop, and showed a state that never was

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** A region's copy stopped following. One build moved `gold` to `coins`, and the next dropped `gold`. In a later partition the copy answered with a confirmed balance of 0 at a version that had 900.
A copy that had missed a migration refused all calls for as long as the partition lasted.

**Cause** A copy that is unused for an hour keeps its bytes for good. `tern migrate` visits only owners, and nothing knew that a prefix was from before a drop.

**Fix** A copy's header has a mark of what its build had dropped when it last followed (disk format 7). If that is not the running build's, calls are refused until the sequencer has been heard.
So that this seldom meets a partition, `RestingCopySweep` has all such copies of a shard follow again, soon after it opens.

| rejected | why |
| --- | --- |
| Have `tern migrate` visit the copies | A value that an update moves has no such step. |
| Show the empty actor instead | The view would go back. |
| One mark for the shard, set when its sweep ends | One sequencer that is away would keep all other copies in doubt. |

Once a multi-instance type has dropped anything, each shard reads its copies slowly whenever it opens. After a drop, each resting copy follows for another hour.
A region that is cut off before its sweep ends refuses the copies that are left, even if the dropped field was of no use. Copies of earlier releases have no mark, so the upgrade counts as a drop.

**Second fix** A copy that still followed, but was cut off from before the move until after the drop, showed the same. It is now refused while it is stale, if its state may hold a value in a field that was dropped and not discarded (`UnmovedValues`).
To refuse every following copy with an older mark would make each drop cost all of them the next partition.

**Test** `RestingCopyDropTest`.
