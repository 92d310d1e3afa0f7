# U60. An old build served in a cut-off region that was recorded as up to date

**Showed** A node of the east was down while the release that moves `gold` to `coins` was rolled out. The east was then cut off, and the others dropped `gold`. The node came back on its old jar,
and confirmed earnings into `gold`. Five of eight were lost.

**Cause** [U4](U4-old-disk-and-old-jar.md)'s drop waits until each region is recorded as running the last build. But an older build served at once, and the record was corrected only afterwards, which a cut prevents.

**Fix** Such a host takes no shards until the topology no longer says that of its region. The directory installs one version at a time, so either the drop waits for the host or the host hears of the drop.

**Test** `LongAbsentBuildTest.anOldBuildWaitsInACutOffRegionThatIsKnownToRunTheLast`, which failed without it.

**Cost** In a cluster of several regions, going back after a finished rollout needs the directory, once for each region. A region that is cut off cannot go back, and a node that tries says so in `/readyz`.

**Attacked** By reading: a host that is held back while it has shards ignores assignments until it is let in again, but the store fences it. Nothing was found.

**Found by** A reviewer who was trying to break the fix of [U4](U4-old-disk-and-old-jar.md).

**Test of what is left** `LongAbsentBuildTest#andWithTheOneBeforeIfNothingIsDropped` is marked as expected to fail. The cut-off region goes back, and refuses calls.
