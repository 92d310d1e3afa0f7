# S73. Two seconds without its own network stopped a region for as long as another was down

**Showed** The east was down, and the west's own network failed for two seconds. No process restarted. From then on each shard that moved in the west confirmed nothing, and would not until the east was back.

**Cause** A host that lost touch for 1.5 s stopped vouching for good, and so did all the others. One other region used to end that. Since [S43](S43-the-witness-is-not-heard.md) it takes all.

**Fix** Such a host [calls the roll](S72-two-sleepers-vouched-for-each-other.md), as after a pause. If every node has run on, no mark is lost.
The five witnesses are also taken from each zone in turn. They were drawn at random, so one zone could hold three, and its loss could count as a restart.

**Test** `AbsentRegionTest.theRegionsOwnNetworkFails` failed without the fix. Its other cases hold what must not count as a restart, and passed before.
`LocalWitnessTest` checks the zones. The loss of a zone was found by reading: 48 simulated ones did not show it, presumably because hosts are dropped one at a time.

**Cost** While a host's roll call is open, it sends up to three more messages every 200 ms.

**Found by** A reviewer who was trying to break the fix of [S43](S43-the-witness-is-not-heard.md).
