# U15. A region that joined again took over its old PostgreSQL schema

**Showed** Oregon left and joined again. It said that it was ready, but had the id and the sealed shards of the region that had left.

**Cause** Founding accepted a used schema if it was of the same cluster, and a schema is named only for cluster and region.

**Fix** Founding refuses any schema in which a shard has been fenced, and says to rename or drop it. A local cluster drops a region's
schema along with its disks, once it has left.

**Test** `PostgresStoreIT.aRegionIsNotFoundedOnTheDataOfAnEarlierOneOfItsName`, which was written after the fix. The script failed without
it, and with it the region joins anew.

**Cost** An operator must rename or drop the old schema. A region that has lost all its store nodes' disks can no longer be founded again
on top of its schema, which was never promised: it must be declared lost and restored.

**Attacked** Its test was seen to fail with a used schema of the same cluster let through again. By reading, the local drop comes only after a node has said that the
region has left and that its disks may go, so it deletes no last copy. A region that is lost or destroyed keeps its schema.

**Found by** The reviewers of `675720e5`.
