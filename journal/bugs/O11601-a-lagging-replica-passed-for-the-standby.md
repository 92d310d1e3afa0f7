# O11601. A lagging replica passed for the whole standby

**Showed** One of a holder's three nodes had crashed. The region was then lost, and its standby was copied from that node. The backup and the restore exited with 0, and 50 confirmed `@Survives` updates that the other two held were gone.

**Cause** The restore compared only a copy's shards, holder and term. Nothing showed how far the standby went, so a copy from before the loss passed too.

**Fix** `tern lose` seals the standby. A shard counts only if its copy has that seal, or was read from most of its group's replicas after the loss. Otherwise the restore refuses, until `--without-standby` gives up the rest. See [the last copies](../last-copies.md#proof-that-a-copy-reaches-the-standbys-end).

**Cost** Two lists of shards in a manifest, and an empty file in a lost region's guest folders. `tern lose` tries a silent standby for 15 s more. A copy that an earlier release took proves nothing, and is used with `--without-standby`.

**Test** `RestoreAccountTest`, and the seeds of `--kind copies`, whose judge now demands all that was shipped of any copy that a restore accepts.

**Found by** A test of the changed restores from outside.
