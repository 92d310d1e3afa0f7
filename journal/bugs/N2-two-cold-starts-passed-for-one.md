# N2. Two cold starts at one position passed for one, once in a million

**Fixed,** to once in 69 thousand million. It takes two starts on the same old disks, in a region of several groups that is then promoted.

**Found by** A review of the fix of [R9101](R9101-a-restart-on-old-disks-tears-the-standbys-cut.md).

**Showed** Only in a test of the class, with two ids that end alike. A standby would then take the entries of one history for those that another group needs of the other, and tear its cut.

**Cause** A `LogLineage` kept a cold start's position, and 20 bits of its random id.

**Fix** It keeps 36. Two starts on the same disks share everything but what they draw, so no width makes that impossible. This one is safer than a frame's checksum.
The entry of a cold start has one more byte, which says so. One of disk format 8 still gives 20 bits, since one replica may replay what another applied before the upgrade.

**Wrong guess** That nothing depended on that entry's length. A standby knew a cold start by it, and refused the new one. The seeds of `LastCopiesSimulationTest` showed that at once.

**Cost** In a region with a standby, two bytes for each cold start in a vector, which each commit and its answer bear. A group usually has one.

**Test** `LogLineageTest`.
