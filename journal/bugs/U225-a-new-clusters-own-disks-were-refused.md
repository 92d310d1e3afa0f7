# U225. A new cluster's own disks were refused

**Showed** A new cluster lost a region before its first restore had ended. The backup of that region's disks was refused, with "The new cluster has the name of the old", so what the region had confirmed was lost.

**Found by** 2 of 300 recovery seeds.

**Cause** Until that restore ends, every backup was taken to be of a former cluster.

**Fix** One whose founding region is the cluster's own is not.

**Test** `DoubtfulEffectsTest.theDisksOfARegionThatIsLostSoAreRestoredToo` fails without the fix, and the recovery seeds take such backups.
