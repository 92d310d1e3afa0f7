# R9401. A region that never came back from a stop for a new build could not be promoted

**Fixed.** Nothing was lost, but no region served, and no command helped.

**Found by** Promoting a standby that `c06151e8` had written, without starting its region first.

**Showed** After `tern gone`, `tern promote` ended with "Could not ask the other regions whom they hear within 60 s (none of them serves)". With `--dir` it said at once that no node was ready.

**Cause** A directory that has restarted records no new build until it has heard every region, and no host serves a build that is not recorded. The way out is to promote the absent region, or to declare it lost.
Both first ask the owners of the others' shards whether they still hear it, and no shard had an owner.

**Fix** If none has answered within those 60 s, and some other region runs, the command goes by whether it reaches the region itself (`SiteGuard`). The fence follows as ever.
It does not do so sooner, since hosts that are only restarting may soon hear a region that the command cannot reach. With `--dir`, a node that runs will do if none is ready.

**Test** `PromotionAfterADeployTest`. On real nodes it was run once, on the disks of `tests/old-data/standby-7.tar.gz`: it failed before the fix, and passed all the checks of `OldStandbyIT` after it.
That takes two minutes of waits, so it is not kept as a test, and the part of `--dir` has none.
