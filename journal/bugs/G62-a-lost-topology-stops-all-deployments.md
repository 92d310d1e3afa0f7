# G62. After an accepted loss that took a topology, no new build could ever start

Fixed.

**Showed** In the simulator, the directory of a cluster of one region lost its last two topologies, as `tern accept-loss` allows. A node on a new build then waited for good. Nor could seeds have been renewed.

**Cause** The region's store still had the later topology, so each proposal was too far ahead for the directory to install.

**Fix** The coordinator of the only region proposes what it knows under each missing version. A directory that merely answered late has that version already, and ignores it.

That fix erased a region which had joined in the meantime, or the builds that the directory had lost stayed lost. So the directory now installs no topology with fewer regions than it has.
A coordinator that finds a region there which it does not know proposes the directory's regions with the builds of both, until the version has passed its own.

**Test** `LostTopologyTest`. Each case failed before its part of the fix. `DirectoryRulesTest#norIsOneThatLacksARegion`.

**Cost** None.

**Attacked** The first part by reading only. Nothing was found.

**Attacked on real processes** In one run, a group and the directory accepted a loss back to a disk from before a deployment. A region then joined, a further build started, and both regions served the same actors.
The join did not race the repair of the topology. That case was only read.

**Found by** A reviewer who had not written the code, in [a second look](../second-look.md).
