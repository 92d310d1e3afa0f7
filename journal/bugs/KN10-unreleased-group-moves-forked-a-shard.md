# KN10. Moving shards between store groups forked a shard

**Open.**

**Found by** The simulator's seeds.

**Showed** That code [did not land](../unlanded.md). The cause is unknown, so nobody has shown that it lies only there.

**Left to try** Apply the diff, and trace the seed.

**Test** Growth seed 1076, with that diff.
