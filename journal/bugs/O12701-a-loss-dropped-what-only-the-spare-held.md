# O12701. A loss dropped what only the spare held, and no restore asked

**Showed** In the simulator. A region is destroyed while its spare is ahead of its standby, and one of the two holders is silent. `tern lose` goes on after a minute. A restore with a whole copy of the standby then asked for nothing, though the spare had updates that other regions had seen.
With `--stopped`, a failure to pass the spare's entries on counted as "cannot be promoted", and the region was lost all the same.

**Cause** No restore can read a spare. Only `tern lose --stopped` emptied it, before the fence, and `Promotion.isPossible` took any failure for a no.

**Fix** Every loss gives the standby what the spare holds, after the fence and before the seal. If it cannot show that nothing is left there, the topology records that, and a restore refuses until `--without-spare` gives it up. `--without-standby` does so too, but would also excuse a copy that lacks shards. Once both holders have answered, a later failure ends `tern lose` with nothing changed.

A silent holder still does not stop a loss. It may be destroyed, and the restore asks about each copy that it kept.

**Cost** One bit of a region's stored standing. `tern lose` tries a silent spare for 15 s more, and a standby that takes nothing for 15 s more.

**Test** `SpareAtALossTest`, and `LostStandbyIT`, whose restore now needs that flag.

**Found by** Reading the changed commands.
