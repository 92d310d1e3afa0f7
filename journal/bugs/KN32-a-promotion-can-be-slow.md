# KN32. A promotion may take over 60 s, and a starved region may choose a far standby

**Partly fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** A region that was starved of CPU as it began could measure its nearest region as far, and kept the standby that it then chose. The Kubernetes files lacked a port for a promoted region.

**Fix** They have one. For a minute after it has chosen, a region takes any that turns out to be nearer by a tenth, by [a succession](../standby-succession.md).

**Remains** A promotion copies what the spare holds 4 MB at a time in each group, with two round trips for each. So it takes over 60 s if the standby was about a gigabyte behind. No design bounds that time, since the bytes must cross the link,
but several pages could be under way at once.

**Test** `SitesTest#aNewRegionThatChoseAFarStandbyTakesANearerOne`.

**Test of what is left** None. It takes a standby that is a gigabyte behind, and the simulator would hold that in memory several times, which is too much for a quick case. A smaller backlog on a narrow link would show only the time that no design can save.
