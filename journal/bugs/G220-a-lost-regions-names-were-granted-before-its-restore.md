# G220. After the directory went back, a lost region's actors were created again before their restore

Fixed.

**Showed** A region dies, and the directory goes on without its member, from old disks that lack that region's claims. The directory waits for the region, and the status advises `tern lose`.
From then on those actors read as new in another region. `tern restore` then put them back beside their second lives, since it does not ask survivors for actors that have never moved.

**Cause** [The check](../directory-check.md) stopped waiting for a region once it was declared lost, and had the survivors give their names. But the lost region's own names are then only in its backup.
A restore does note each actor in the directory, but too late, and nothing repeats a note that is dropped.

**Fix** A region that is lost before it has answered stays awaited until it is restored, through later cold starts too. It holds names only, so joins and the restore itself go ahead. The end of the restore begins another round in which every shard gives its names.
A new cluster's first restore is excepted: it claims names itself, and nobody else can until it ends.

**Test** `ForgottenNamesTest`. The planted bugs `G220-…` each remove one part of the fix. On real processes, the 100 of 500 actors that were read between `tern lose` and `tern restore` lived twice, and now none does.

**Cost** If the directory starts cold beside a dead region, new plain names wait for `tern restore`, and not only for `tern lose`. `tern vouch` ends the wait at either stage. A region that was lost before the cold start holds nothing up.

**Since then** `tern vouch` [has been removed](../remedies.md).
