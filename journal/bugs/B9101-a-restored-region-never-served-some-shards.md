# B9101. A restored region never served a third of its shards

**Fixed.** No release had it. The calls were refused, and no answer was wrong.

**Showed** In one of 2,000 fresh seeds of backups, whose restore was begun twice, an actor could not be read for the minute that the seed waited: `./tern sim --seed 85045727656 --kind backups`, on `61cc2b6a`.

**Cause** A coordinator that learns a topology and makes an assignment tells its hosts of each in turn, and a host that has only just started can miss the first.
It then read the region's first assignment beside the topology from before the restore, in which that id is a former region's, and lost. A host of a lost region gives up its shards for good.
We first guessed that two assignments bore the number 1. There was only one.

**Fix** A host takes no assignment whose region is a former one in its topology. It comes again with the next heartbeat, and the topology with it.

**Test** `ClusterViewTest`, and that seed.
